package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
)

func newTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token (create | list | revoke)",
		Short: "Manage the tokens that clients present",
		Long: `Manage the tokens that clients present. Nodes check them if started with --certs.

This takes a token with the admin right. For the first one, or if all are lost,
use --certs with any node's directory instead.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("say create, list or revoke") },
	}
	new(clientFlags).add(cmd)
	cmd.AddCommand(
		newTokenCreateCommand(),
		clientCommand(&cobra.Command{Use: "list", Short: "List the tokens that yours may revoke", Args: arguments(0, 0)}, listTokens),
		clientCommand(&cobra.Command{
			Use:   "revoke NAME",
			Short: "End a token, and the watches that it has open",
			Long: `End a token, and the watches and connections that it has open. This returns once
every node that answers has stopped taking it. It fails if a shard's writer and one of
its followers stay out of reach, since they may still take it. Tokens that it created go on.`,
			Args: arguments(1, 1),
		}, revokeToken),
	)
	return cmd
}

func newTokenCreateCommand() *cobra.Command {
	var rights client.Rights
	cmd := clientCommand(&cobra.Command{
		Use:   "create NAME",
		Short: "Make a token, and print it this once",
		Long: `Make a token, and print it this once: the cluster keeps only its hash.

Each right is over the streams, services and saved cursors whose names start with
PREFIX, which may be followed by '*'. By itself, '*' is every name.`,
		Example: `  tideline token create root --admin '*' --certs pki/10.0.0.1
  tideline token create billing --read orders/ --read billing/ --write billing/`,
		Args: arguments(1, 1),
	}, func(ctx context.Context, in invocation) error {
		if len(rights.Read)+len(rights.Write)+len(rights.Admin) == 0 {
			return usagef("give --read, --write or --admin a prefix, or '*' for every name")
		}
		text, err := in.client.CreateToken(ctx, in.args[0], rights)
		if err != nil {
			return err
		}
		return in.out.result(tokenLine{Type: "created", Name: in.args[0], Token: text}, "%s", text)
	})
	cmd.Flags().StringArrayVar(&rights.Read, "read", nil, "read, look up and watch under `PREFIX`")
	cmd.Flags().StringArrayVar(&rights.Write, "write", nil, "append, register, renew and save cursors under `PREFIX`")
	cmd.Flags().StringArrayVar(&rights.Admin, "admin", nil, "do both, and manage tokens, under `PREFIX`; with '*', also run the cluster")
	withoutEnv(cmd, "read", "write", "admin")
	return cmd
}

// tokenLine is a token, in JSON.
type tokenLine struct {
	Type   string   `json:"type"`
	Name   string   `json:"name"`
	Token  string   `json:"token,omitempty"`
	Serial uint64   `json:"serial,omitempty"`
	Read   []string `json:"read,omitempty"`
	Write  []string `json:"write,omitempty"`
	Admin  []string `json:"admin,omitempty"`
}

func listTokens(ctx context.Context, in invocation) error {
	tokens, err := in.client.Tokens(ctx)
	if err != nil {
		return err
	}
	rows := [][]any{{"NAME", "SERIAL", "READ", "WRITE", "ADMIN"}}
	for _, t := range tokens {
		rows = append(rows, []any{t.Name, t.Serial, patterns(t.Read), patterns(t.Write), patterns(t.Admin)})
		if in.out.json {
			err = cmp.Or(err, in.out.object(tokenLine{"token", t.Name, "", t.Serial, t.Read, t.Write, t.Admin}))
		}
	}
	if in.out.json {
		return err
	}
	return in.out.table(rows)
}

func patterns(prefixes []string) string {
	if len(prefixes) == 0 {
		return "-"
	}
	return strings.Join(prefixes, "* ") + "*"
}

func revokeToken(ctx context.Context, in invocation) error {
	if err := in.client.RevokeToken(ctx, in.args[0]); err != nil {
		return err
	}
	return in.out.result(tokenLine{Type: "revoked", Name: in.args[0]}, "%s is revoked.", in.args[0])
}
