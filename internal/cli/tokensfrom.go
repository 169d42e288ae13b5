package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/input"
)

// readTokenList reads what `token list --json` has printed.
func readTokenList(path string) (tokens []client.Token, err error) {
	text, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(bytes.NewReader(text)); decoder.More(); {
		var line tokenLine
		if err := decoder.Decode(&line); err != nil {
			return nil, usagef("%s is not what `tideline token list --json` prints, at its token %d: %v", path, len(tokens)+1, err)
		}
		t := client.Token{Name: line.Name, Rights: client.Rights{Read: line.Read, Write: line.Write, Admin: line.Admin, Monitor: line.Monitor}}
		if t.Name == "" || len(t.Read)+len(t.Write)+len(t.Admin) == 0 && !t.Monitor {
			return nil, usagef("token %d of %s has no name or no rights: give what `tideline token list --json` prints", len(tokens)+1, path)
		}
		if line.Expires != "" {
			if t.Expires, err = time.Parse(time.RFC3339, line.Expires); err != nil {
				return nil, usagef("the end of token %q in %s is not a time: %v", t.Name, path, err)
			}
		}
		tokens = append(tokens, t)
	}
	if len(tokens) == 0 {
		return nil, usagef("%s lists no token", path)
	}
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
	taken := make(map[string]bool)
	for _, t := range existing {
		taken[t.Name] = true
	}
	for _, t := range wanted {
		var options client.TokenOptions
		if !t.Expires.IsZero() {
			options.ExpiresAfter = time.Until(t.Expires)
		}
		if !t.Expires.IsZero() && options.ExpiresAfter < time.Second {
			in.out.note("Token %q has ended, and is passed over.", t.Name)
			continue
		}
		if taken[t.Name] {
			in.out.note("There is a token named %q, so it is passed over. Revoke it first if you lack its secret.", t.Name)
			continue
		}
		text, err := in.client.CreateTokenWith(ctx, t.Name, t.Rights, options)
		if err != nil {
			return fmt.Errorf("token %q: %w", t.Name, err)
		}
		if err := in.out.result(tokenLine{Type: "created", Name: t.Name, Token: text}, "%s\t%s", t.Name, text); err != nil {
			return err
		}
	}
	return nil
}
