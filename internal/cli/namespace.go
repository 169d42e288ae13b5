package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/input/flags"
)

func newNamespaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "namespace (set | list | remove)",
		Short: "Give the streams under a prefix their own retention and limits",
		Long: `A namespace is the streams whose names start with a prefix. It has its own retention, and may
have a quota on its bytes and a limit on its rate. The longest prefix wins, and the empty one,
which is also written '*', is the default.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("say set, list or remove") },
	}
	new(clientFlags).add(cmd)
	cmd.AddCommand(newNamespaceSetCommand(), newNamespaceListCommand(), newNamespaceRemoveCommand())
	return cmd
}

func newNamespaceSetCommand() *cobra.Command {
	var (
		retention flags.Retention
		quota     flags.Size
		rate      flags.EventRate
		whenFull  string
		yes       bool
	)
	cmd := clientCommand(&cobra.Command{
		Use:   "set PREFIX",
		Short: "Create or change a namespace",
		Long: `Create or change a namespace. What is left out stays as it is. A new namespace begins with the
retention that its streams had, and no limits.

A change that would drop events sooner changes nothing without --yes.`,
		Example: `  tideline namespace set orders/ --retention 90d --quota 2TB
  tideline namespace set ledger/ --retention forever
  tideline namespace set logs/ --quota 50GB --when-full trim --rate 20000 --yes
  tideline namespace set '' --retention 7d`,
		Args: arguments(1, 1),
	}, func(ctx context.Context, in invocation) error {
		err := in.client.SetNamespace(ctx, in.args[0], client.NamespaceOptions{
			Retention: time.Duration(retention), Quota: ifGiven(in.Command, "quota", new(uint64(quota))), Rate: ifGiven(in.Command, "rate", new(uint64(rate))),
			WhenFull: api.WhenFull(api.WhenFull_value[strings.ToUpper(whenFull)]), Confirm: yes,
		})
		return reportNamespace(in, "set", err)
	})
	cmd.Flags().Var(&retention, "retention", "how long its events are kept, like 90d, or forever")
	// For what this and the next two gain and when to use them, see client.NamespaceOptions.
	cmd.Flags().Var(&quota, "quota", "the most bytes of one copy of its retained events; 0 is no limit")
	cmd.Flags().Var(&rate, "rate", "the most events a second, beyond which appends are refused; 0 is no limit")
	cmd.Flags().StringVar(&whenFull, "when-full", "", "at the quota, `refuse|trim`: refuse its appends (the default), or drop its oldest events")
	addDropConsent(cmd, &yes)
	withoutEnv(cmd, "retention", "quota", "rate", "when-full")
	return cmd
}

func newNamespaceRemoveCommand() *cobra.Command {
	var yes bool
	cmd := clientCommand(&cobra.Command{
		Use:   "remove PREFIX",
		Short: "Give a namespace's streams back to the one that encloses it",
		Args:  arguments(1, 1),
	}, func(ctx context.Context, in invocation) error {
		return reportNamespace(in, "removed", in.client.RemoveNamespace(ctx, in.args[0], yes))
	})
	addDropConsent(cmd, &yes)
	return cmd
}

func addDropConsent(cmd *cobra.Command, yes *bool) {
	// Lets a change drop events. Off, since they can't be brought back: give it after reading
	// what the command says without it (journal/namespaces.md).
	cmd.Flags().BoolVar(yes, "yes", false, "go ahead even if events are then dropped sooner")
	withoutEnv(cmd, "yes")
}

func reportNamespace(in invocation, outcome string, err error) error {
	if errors.Is(err, client.ErrConflict) {
		_, danger, _ := strings.Cut(err.Error(), client.ErrConflict.Error()+": ")
		return fmt.Errorf("nothing was changed: %s. Add --yes to go ahead", danger)
	} else if err != nil {
		return err
	}
	return in.out.result(map[string]string{"type": outcome, "prefix": in.args[0]}, "The namespace %s* is %s.", printable(in.args[0]), outcome)
}

func newNamespaceListCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "list [PREFIX]",
		Short: "Show the namespaces, and what each uses",
		Long: `Show the namespaces, or those under a prefix. USED is one copy of the retained events, with their
names and headers. A + means that some shards have not been counted.`,
		Args: arguments(0, 1),
	}, func(ctx context.Context, in invocation) error {
		return listNamespaces(ctx, in, strings.Join(in.args, ""))
	})
}

func listNamespaces(ctx context.Context, in invocation, prefix string) error {
	namespaces, err := in.client.Namespaces(ctx, prefix)
	rows := [][]any{{"NAMESPACE", "RETENTION", "USED", "QUOTA", "WHEN FULL", "RATE"}}
	for _, n := range namespaces {
		line := lineOfNamespace(n)
		if in.out.json {
			err = errors.Join(err, in.out.object(line))
		}
		rows = append(rows, []any{n.Prefix + "*", line.Retention, describeUse(n), describeQuota(n), line.WhenFull, describeRate(n)})
	}
	if err != nil || in.out.json {
		return err
	}
	return in.out.table(rows)
}

// namespaceLine is an api.Namespace in JSON.
type namespaceLine struct {
	Type      string `json:"type"`
	Prefix    string `json:"prefix"`
	Retention string `json:"retention"`
	// RetentionMillis is 0 for ever.
	RetentionMillis uint64 `json:"retention_ms"`
	Used            uint64 `json:"used_bytes"`
	Partial         bool   `json:"partial,omitempty"`
	Quota           uint64 `json:"quota_bytes"`
	WhenFull        string `json:"when_full"`
	Rate            uint64 `json:"rate"`
}

func lineOfNamespace(n *api.Namespace) namespaceLine {
	whenFull := strings.ToLower(max(n.WhenFull, api.WhenFull_REFUSE).String())
	return namespaceLine{"namespace", n.Prefix, api.FormatRetention(api.RetentionOf(n)), n.RetentionMs, n.UsedBytes, n.Partial, n.QuotaBytes, whenFull, n.Rate}
}

func describeUse(n *api.Namespace) string {
	if n.Partial {
		return humanize.Bytes(n.UsedBytes) + "+"
	}
	return humanize.Bytes(n.UsedBytes)
}

func describeQuota(n *api.Namespace) string {
	if n.QuotaBytes == 0 {
		return ""
	}
	return fmt.Sprintf("%s (%.0f%%)", humanize.Bytes(n.QuotaBytes), 100*float64(n.UsedBytes)/float64(n.QuotaBytes))
}

func describeRate(n *api.Namespace) string {
	if n.Rate == 0 {
		return ""
	}
	return fmt.Sprintf("%d/s", n.Rate)
}
