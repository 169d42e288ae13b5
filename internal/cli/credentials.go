package cli

import (
	"crypto/tls"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/input/flags"
	"github.com/harborline/tideline/internal/server/certs"
)

// credentialFlags are how a client and a cluster know each other.
type credentialFlags struct{ ca, token, tokenFile, certs string }

func (f *credentialFlags) add(cmd *cobra.Command) {
	// For when to use this and the token's flags, see client.Config.TLS and Token.
	cmd.Flags().StringVar(&f.ca, "ca", "", "use TLS, and trust the authority in `FILE` (default with a token: the system's)")
	cmd.Flags().StringVar(&f.token, "token", "", "present `TOKEN`; other users can see a flag, so prefer TIDELINE_TOKEN")
	cmd.Flags().StringVar(&f.tokenFile, "token-file", "", "present the token in `FILE`")
	flags.Rivals(cmd, "token", "token-file")
}

// secret returns the token, or "".
func (f *credentialFlags) secret() (string, error) {
	if f.tokenFile == "" {
		return f.token, nil
	}
	return input.ReadSecret(f.tokenFile)
}

// apply sets a client's TLS and Token.
func (f *credentialFlags) apply(cmd *cobra.Command, config *client.Config) (err error) {
	if f.certs != "" {
		config.TLS, err = f.asNode(flags.OnCommandLine(cmd, "ca"))
		return err
	}
	switch config.Token, err = f.secret(); {
	case err != nil:
	case f.ca != "":
		config.TLS, err = client.TrustFile(f.ca)
	case config.Token != "" || asksForTLS(cmd):
		config.TLS = func() *tls.Config { return new(tls.Config) }
	}
	return err
}

// asNode presents a node's certificate. It trusts that node's authority, unless the flag --ca names another.
func (f *credentialFlags) asNode(caIsFlag bool) (func() *tls.Config, error) {
	id, err := certs.Load(f.certs)
	if err != nil {
		return nil, err
	}
	if !caIsFlag || f.ca == "" {
		return id.Client, nil
	}
	trust, err := client.TrustFile(f.ca)
	return func() *tls.Config {
		config := id.Client().Clone()
		config.RootCAs = trust().RootCAs
		return config
	}, err
}

// asksForTLS reports whether --addr was written with https://.
func asksForTLS(cmd *cobra.Command) bool {
	_, secure, _ := input.Addrs(flags.Given(cmd, "addr")) // It fails only if there is none.
	return secure
}
