package cli

import (
	"crypto/tls"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/server/certs"
)

// credentialFlags are how a client and a cluster know each other.
type credentialFlags struct{ ca, token, tokenFile, certs string }

func (f *credentialFlags) add(cmd *cobra.Command) {
	// For when to use this and the token's flags, see client.Config.TLS and Token.
	cmd.Flags().StringVar(&f.ca, "ca", "", "use TLS, and trust the authority in `FILE` (default with a token: the system's)")
	cmd.Flags().StringVar(&f.token, "token", "", "present `TOKEN`; other users can see a flag, so prefer TIDELINE_TOKEN")
	cmd.Flags().StringVar(&f.tokenFile, "token-file", "", "present the token in `FILE`")
}

// secret returns the token, or "".
func (f *credentialFlags) secret() (string, error) {
	if f.tokenFile == "" {
		return f.token, nil
	}
	text, err := os.ReadFile(f.tokenFile)
	return strings.TrimSpace(string(text)), err
}

// apply sets a client's TLS and Token.
func (f *credentialFlags) apply(config *client.Config) (err error) {
	if f.certs != "" {
		id, err := certs.Load(f.certs)
		if err == nil {
			config.TLS = id.Client
		}
		return err
	}
	switch config.Token, err = f.secret(); {
	case err != nil:
	case f.ca != "":
		config.TLS, err = client.TrustFile(f.ca)
	case config.Token != "": // As the client would, but backup dials by itself.
		config.TLS = func() *tls.Config { return new(tls.Config) }
	}
	return err
}
