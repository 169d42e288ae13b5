package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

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
		newTokenListCommand(),
		newTokenRevokeCommand(),
	)
	return cmd
}

func newTokenCreateCommand() *cobra.Command {
	var rights client.Rights
	var options client.TokenOptions
	var from string
	cmd := clientCommand(&cobra.Command{
		Use:   "create (NAME | --from FILE)",
		Short: "Make a token, and print it this once",
		Long: `Make a token, and print it this once: the cluster keeps only its hash.

Each right is over the streams, services and saved cursors whose names start with
PREFIX, which may be followed by '*'. By itself, '*' is every name.

--from makes a token for each line that 'tideline token list --json' has printed, with that
name, those rights and that end, as after 'tideline recover'. Each has a new secret. It
has its old maker if this run makes that too, and is otherwise made by you. Those that
have ended, or whose name is taken, are passed over, so you can repeat a run that was
cut short. Nothing is made if any of the file is not understood.`,
		Example: `  tideline token create root --admin '*' --certs pki/10.0.0.1
  tideline token create billing --read orders/ --read billing/ --write billing/ --expires 90d
  tideline token create prometheus --monitor
  tideline token create --from tokens.json --certs pki/10.0.0.1 --json > new-tokens.json`,
		Args: arguments(0, 1),
	}, func(ctx context.Context, in invocation) error {
		hasRights := len(rights.Read)+len(rights.Write)+len(rights.Admin) > 0 || rights.Monitor
		switch {
		case from != "" && (len(in.args) > 0 || hasRights || in.Flags().Changed("expires")):
			return usagef("--from takes each token's name, rights and end from its file, so give none of those")
		case from != "":
			return createTokensFrom(ctx, in, from)
		case len(in.args) == 0:
			return usagef("give the token's NAME, or --from")
		case !hasRights:
			return usagef("give --read, --write or --admin a prefix, or '*' for every name, or give --monitor")
		}
		if in.Flags().Changed("expires") && options.ExpiresAfter < time.Second {
			return usagef("--expires must be a second at least, like 30d")
		}
		text, err := in.client.CreateTokenWith(ctx, in.args[0], rights, options)
		if err != nil {
			return err
		}
		return in.out.result(tokenLine{Type: "created", Name: in.args[0], Token: text}, "%s", text)
	})
	cmd.Flags().StringArrayVar(&rights.Read, "read", nil, "read, look up and watch under `PREFIX`")
	cmd.Flags().StringArrayVar(&rights.Write, "write", nil, "append, register, renew and save cursors under `PREFIX`")
	cmd.Flags().StringArrayVar(&rights.Admin, "admin", nil, "do both, and manage tokens, under `PREFIX`; with '*', also run the cluster")
	// Lets a token see the status. Off, since that names every tenant's busiest streams: give it to
	// Prometheus and to the status page (journal/seeing-tenants.md).
	cmd.Flags().BoolVar(&rights.Monitor, "monitor", false, "see the status, the metrics, top and the namespaces")
	// For what this gains and when to use it, see client.TokenOptions.
	cmd.Flags().DurationVar(&options.ExpiresAfter, "expires", 0, "end the token after so long, and no later than the one that makes it (default: never)")
	cmd.Flags().StringVar(&from, "from", "", "make again each token that is listed in `FILE`")
	withoutEnv(cmd, "read", "write", "admin", "monitor", "expires", "from")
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
	// Maker is a serial.
	Maker        uint64 `json:"maker,omitempty"`
	MakerUnknown bool   `json:"maker_unknown,omitempty"`
	Monitor      bool   `json:"monitor,omitempty"`
	Expires      string `json:"expires,omitempty"`
}

func newTokenListCommand() *cobra.Command {
	var unconfirmed bool
	cmd := clientCommand(&cobra.Command{Use: "list", Short: "List the tokens that yours may revoke", Args: arguments(0, 0)},
		func(ctx context.Context, in invocation) error {
			list := in.client.Tokens
			if unconfirmed {
				list = in.client.UnconfirmedTokens
			}
			tokens, err := list(ctx)
			if err != nil {
				return err
			}
			return printTokens(in.out, "token", tokens)
		})
	// Shows the tokens where there is no quorum. Off, since a revoked one may be among them: use it
	// before `recover`, to note which to make again (journal/authority-lapses.md).
	cmd.Flags().BoolVar(&unconfirmed, "unconfirmed", false, "with --certs and no quorum, list those that a recovery would revoke, though some may be already")
	withoutEnv(cmd, "unconfirmed")
	return cmd
}

// printTokens prints a table, or JSON lines of one type.
func printTokens(out *output, lineType string, tokens []client.Token) (err error) {
	rows := [][]any{{"NAME", "SERIAL", "READ", "WRITE", "ADMIN", "MAKER", "MONITOR", "EXPIRES"}}
	for _, t := range tokens {
		var maker any = t.Maker
		if t.MakerUnknown {
			maker = "unknown"
		} else if t.Maker == 0 {
			maker = "-"
		}
		var monitor, expires string
		if t.Monitor {
			monitor = "yes"
		}
		if !t.Expires.IsZero() {
			expires = t.Expires.UTC().Format(time.RFC3339)
		}
		rows = append(rows, []any{t.Name, t.Serial, patterns(t.Read), patterns(t.Write), patterns(t.Admin), maker, monitor, expires})
		if out.json {
			err = cmp.Or(err, out.object(tokenLine{lineType, t.Name, "", t.Serial, t.Read, t.Write, t.Admin, t.Maker, t.MakerUnknown, t.Monitor, expires}))
		}
	}
	if out.json {
		return err
	}
	return out.table(rows)
}

func patterns(prefixes []string) string {
	if len(prefixes) == 0 {
		return "-"
	}
	return strings.Join(prefixes, "* ") + "*"
}

func newTokenRevokeCommand() *cobra.Command {
	var descendants string
	cmd := clientCommand(&cobra.Command{
		Use:   "revoke NAME",
		Short: "End a token, and the watches that it has open",
		Long: `End a token, and the watches and connections that it has open. This returns once no
node accepts it, which takes two seconds if one doesn't answer. It needs half of
the members, and most of the voters. If most members were removed while out of reach,
it returns only 15 minutes after that.

If the token has made others, directly or through those, the command lists them and
changes nothing until --descendants says what becomes of them. Revoke them if the
token has leaked. A token whose MAKER is unknown is listed if it could be one of them.
To keep them, give --certs or an admin's token that is neither this one nor one of them.`,
		Example: `  tideline token revoke billing
  tideline token revoke leaked-admin --descendants revoke`,
		Args: arguments(1, 1),
	}, func(ctx context.Context, in invocation) error { return revokeToken(ctx, in, descendants) })
	// Lets a token that has made others be revoked. Unset, since either default would do harm unseen: give revoke
	// after a leak, and keep in a rotation (journal/authority-lapses.md).
	cmd.Flags().StringVar(&descendants, "descendants", "", "`revoke|keep` the tokens that it has made")
	withoutEnv(cmd, "descendants")
	return cmd
}

func revokeToken(ctx context.Context, in invocation, choice string) error {
	name := in.args[0]
	choices := map[string]client.Descendants{"": client.RefuseDescendants, "revoke": client.RevokeDescendants, "keep": client.KeepDescendants}
	descendants, err := in.client.RevokeTokenWith(ctx, name, choices[choice])
	if refusal, ok := errors.AsType[*client.DescendantsError](err); ok {
		return cmp.Or(printTokens(in.out, "descendant", refusal.Tokens), err)
	} else if err != nil {
		return err
	}
	err = in.out.result(tokenLine{Type: "revoked", Name: name}, "%s is revoked.", name)
	for _, t := range descendants {
		if choice == "keep" {
			err = cmp.Or(err, in.out.result(tokenLine{Type: "kept", Name: t.Name}, "%s goes on.", t.Name))
		} else {
			err = cmp.Or(err, in.out.result(tokenLine{Type: "revoked", Name: t.Name}, "%s is revoked with it.", t.Name))
		}
	}
	return err
}
