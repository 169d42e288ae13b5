package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/feed"
)

type discoverCommand struct {
	prefix  string
	meta    []string
	subset  subsetFlags
	options client.DiscoverOptions
}

func newDiscoverCommand() *cobra.Command {
	var d discoverCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "discover (SERVICE | --prefix P)",
		Short: "List a service's live instances",
		Long: `List the live instances of a service, or of every service with a prefix, and say
how stale the list can be. A shard that doesn't answer is an error, never a
shorter list, unless --allow-partial asks for one.

An instance that has not renewed for its TTL, but has not expired, is unheard. It
is left out, unless most of its service fell silent with it or you ask for it.`,
		Example: `  tideline discover billing
  tideline discover billing --meta zone=a --max-staleness 1s
  tideline discover billing --subset 20
  tideline discover --prefix ''       # everything`,
		Args: arguments(0, 1),
	}, d.run)
	cmd.Flags().StringVar(&d.prefix, "prefix", "", "list every service whose name starts with `P`")
	cmd.Flags().StringArrayVar(&d.meta, "meta", nil, "only instances with this `KEY=VALUE`; may be repeated")
	// For what this and the next three gain and when to use them, see client.DiscoverOptions.
	cmd.Flags().DurationVar(&d.options.MaxStaleness, "max-staleness", 0, "let any replica answer that is at most this stale (default: linearizable)")
	cmd.Flags().BoolVar(&d.options.AllowPartial, "allow-partial", false, "with --prefix: at the timeout, list the shards that answered")
	cmd.Flags().BoolVar(&d.options.IncludeUnheard, "include-unheard", false, "list every unheard instance too")
	cmd.Flags().StringVar((*string)(&d.options.Since), "since", "", "only what has changed since the list with this `CURSOR`, the unheard included; --json shows cursors")
	d.subset.add(cmd)
	withoutEnv(cmd, "prefix", "meta", "since")
	return cmd
}

func (d *discoverCommand) run(ctx context.Context, in invocation) (err error) {
	if d.options.Meta, err = parsePairs("--meta", d.meta); err != nil {
		return err
	}
	if d.options.Subset, err = d.subset.get(in.Command); err != nil {
		return err
	}
	var listing client.Listing
	switch byPrefix := in.Flags().Changed("prefix"); {
	case byPrefix == (len(in.args) == 1):
		return usagef("give either a SERVICE or --prefix")
	case byPrefix:
		listing, err = in.client.DiscoverPrefix(ctx, d.prefix, d.options)
	default:
		listing, err = in.client.Discover(ctx, in.args[0], d.options)
	}
	if err != nil {
		return err
	}
	if in.out.json {
		return printListingJSON(in.out, listing)
	}
	return printListing(in.out, listing)
}

func printListingJSON(out *output, l client.Listing) error {
	instances := make([]instanceJSON, len(l.Instances))
	for i, instance := range l.Instances {
		instances[i] = toJSON(instance)
	}
	return out.object(struct {
		Instances   []instanceJSON `json:"instances"`
		Staleness   uint64         `json:"staleness_ms"`
		Cursor      client.Cursor  `json:"cursor"`
		Partial     bool           `json:"partial,omitempty"`
		Missing     []uint32       `json:"missing_shards,omitempty"`
		OnlyChanges bool           `json:"only_changes,omitempty"`
		Removed     []string       `json:"removed,omitempty"`
		holdJSON
	}{instances, feed.StalenessNow(l.AsOf), l.Cursor(), len(l.Missing) > 0, l.Missing, l.OnlyChanges, l.Removed, toHoldJSON(l.ExpiryHeldReason)})
}

func printListing(out *output, l client.Listing) error {
	rows := [][]any{{"SERVICE", "INSTANCE", "ENDPOINT", "STATE", "INCARNATION", "TTL", "META"}}
	unheard := 0
	for _, in := range l.Instances {
		state := "live"
		if in.Unheard {
			state, unheard = "unheard", unheard+1
		} else if in.Drained {
			state = "drained"
		} else if in.Draining {
			state = "draining"
		}
		rows = append(rows, []any{in.Service, in.Name, in.Endpoint, state, in.Incarnation, in.TTL, formatMeta(in.Meta)})
	}
	for _, name := range l.Removed {
		rows = append(rows, []any{"", name, "", "removed", "", "", ""})
	}
	if err := out.table(rows); err != nil {
		return err
	}
	if l.OnlyChanges {
		out.note("(%d changed and %d removed, up to cursor %s; at most %d ms stale)", len(l.Instances)-unheard, len(l.Removed), l.Cursor(), feed.StalenessNow(l.AsOf))
	} else {
		out.note("(%d live; at most %d ms stale)", len(l.Instances)-unheard, feed.StalenessNow(l.AsOf))
	}
	if unheard > 0 {
		out.note("%d more have not renewed for their TTL, and may be dead.", unheard)
	}
	if len(l.Missing) > 0 {
		out.note("The list is partial: shards %v did not answer.", l.Missing)
	}
	if l.ExpiryHeld {
		noteHold(out, l.ExpiryHeldReason)
	}
	return nil
}

// holdJSON is the part of a line that warns that instances may be dead.
type holdJSON struct {
	ExpiryHeld bool           `json:"expiry_held,omitempty"`
	Reason     api.HoldReason `json:"expiry_held_reason,omitempty"`
}

func toHoldJSON(reason api.HoldReason) holdJSON { return holdJSON{reason != "", reason} }

func noteHold(out *output, reason api.HoldReason) {
	out.note("Expiry is on hold, because %s: some instances may be dead.", reason.Explain())
}
