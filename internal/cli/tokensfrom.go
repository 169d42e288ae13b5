package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/input/jsonfile"
)

// readTokenList reads what `token list --json` has printed.
func readTokenList(path string) (tokens []client.Token, err error) {
	text, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(bytes.NewReader(text)); ; {
		var object json.RawMessage
		var line tokenLine
		if err = decoder.Decode(&object); err == io.EOF {
			break
		} else if err == nil {
			err = jsonfile.Decode(object, &line)
		}
		if err != nil {
			return nil, usagef("%s is not what `tideline token list --json` prints, at its token %d: %v", path, len(tokens)+1, err)
		}
		t := client.Token{Name: line.Name, Serial: line.Serial, Maker: line.Maker, Rights: client.Rights{Read: line.Read, Write: line.Write, Admin: line.Admin, Monitor: line.Monitor}}
		if t.Name == "" || len(t.Read)+len(t.Write)+len(t.Admin) == 0 && !t.Monitor {
			return nil, usagef("token %d of %s has no name or no rights: give what `tideline token list --json` prints", len(tokens)+1, path)
		}
		if line.Expires != "" {
			if t.Expires, err = input.Time(line.Expires); err != nil {
				return nil, usagef("the end of token %q in %s is not a time: %v", t.Name, path, err)
			}
		}
		if slices.ContainsFunc(tokens, func(other client.Token) bool {
			return other.Name == t.Name || t.Serial != 0 && other.Serial == t.Serial
		}) {
			return nil, usagef("token %d of %s, %q, has the name or the serial of an earlier one", len(tokens)+1, path, t.Name)
		}
		tokens = append(tokens, t)
	}
	if len(tokens) == 0 {
		return nil, usagef("%s lists no token", path)
	}
	slices.SortStableFunc(tokens, func(a, b client.Token) int { return cmp.Compare(a.Serial, b.Serial) }) // A token is younger than its maker.
	return tokens, nil
}

// createTokensFrom prints each token as soon as it is made, since it can't be shown again.
func createTokensFrom(ctx context.Context, in invocation, path string) error {
	wanted, err := readTokenList(path)
	if err != nil {
		return err
	}
	existing, err := in.client.Tokens(ctx)
	if err != nil {
		return err
	}
	// secrets has the text of each token that this run has made, or that it is made with, by its serial in the list.
	secrets := map[uint64]string{}
	for n, t := range wanted {
		options, maker := client.TokenOptions{}, client.Token{}
		if i := slices.IndexFunc(wanted, func(m client.Token) bool { return t.Maker != 0 && m.Serial == t.Maker }); i >= 0 {
			maker = wanted[i]
		}
		if !t.Expires.IsZero() {
			options.ExpiresAfter = time.Until(t.Expires)
		}
		if !t.Expires.IsZero() && !maker.Expires.IsZero() { // It must not outlast its maker, however late the call arrives.
			options.ExpiresAfter = min(options.ExpiresAfter, time.Until(maker.Expires)-in.config.Timeout)
			wanted[n].Expires = time.Now().Add(options.ExpiresAfter) // Its own descendants go by this.
		}
		if !t.Expires.IsZero() && options.ExpiresAfter < time.Second {
			in.out.note("Token %q has ended, and is passed over.", t.Name)
			continue
		}
		if i := slices.IndexFunc(existing, func(e client.Token) bool { return e.Name == t.Name }); i >= 0 {
			if _, own := access.Parse(in.config.Token); uint64(own) == existing[i].Serial {
				secrets[t.Serial] = in.config.Token
			}
			in.out.note("There is a token named %q, so it is passed over. Revoke it first if you lack its secret.", t.Name)
			continue
		}
		makersSecret := ""
		if maker.Name != "" {
			if makersSecret = secrets[maker.Serial]; makersSecret == "" {
				in.out.note("Token %q is made by you, since this run lacks the secret of its maker, %q.", t.Name, maker.Name)
			}
		}
		if secrets[t.Serial], err = createTokenAs(ctx, in, makersSecret, t, options); err != nil {
			return fmt.Errorf("token %q: %w", t.Name, err)
		}
		if err := in.out.result(tokenLine{Type: "created", Name: t.Name, Token: secrets[t.Serial]}, "%s\t%s", t.Name, secrets[t.Serial]); err != nil {
			return err
		}
	}
	return nil
}

// createTokenAs has a token made by the holder of a secret, or by the command's own caller if that is "".
func createTokenAs(ctx context.Context, in invocation, secret string, t client.Token, o client.TokenOptions) (text string, err error) {
	maker := in.client
	if secret != "" {
		config := in.config
		config.Token = secret
		config.TLS = func() *tls.Config { // A node's certificate would count in place of the token.
			anonymous := in.config.TLS().Clone()
			anonymous.Certificates, anonymous.GetClientCertificate = nil, nil
			return anonymous
		}
		if maker, err = client.New(config); err != nil {
			return "", err
		}
		defer maker.Close()
	}
	return maker.CreateTokenWith(ctx, t.Name, t.Rights, o)
}
