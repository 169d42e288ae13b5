package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
)

// plotted is how many rounds a row's plot shows.
const plotted = 20

type topCommand struct {
	interval    time.Duration
	count, rows int
	// plots has each row's recent values, by its table and name.
	plots map[[2]string][]float64
}

func newTopCommand() *cobra.Command {
	var t topCommand
	cmd := clientCommand(&cobra.Command{
		Use:   "top",
		Short: "Show the busiest streams, each namespace's use and each group's lag",
		Long: `Show the busiest streams, each namespace's use and each group's lag, worst first. On a terminal it
goes on until it is interrupted, with a plot for each row. Anywhere else it prints one round.

The streams' rates are estimates over the last 5 to 10 seconds. The namespaces' are exact, over one interval.`,
		Example: `  tideline top
  tideline top --json | jq '.streams[0]'`,
		Args: arguments(0, 0),
	}, t.run)
	cmd.Flags().DurationVar(&t.interval, "interval", time.Second, "the time between rounds")
	cmd.Flags().IntVar(&t.count, "count", 0, "stop after so many rounds (default: never on a terminal, and otherwise 1)")
	cmd.Flags().IntVar(&t.rows, "rows", 10, "the most rows of each table, unless with --json")
	withoutEnv(cmd, "interval", "count", "rows")
	return cmd
}

// A topRound is one line of JSON.
type topRound struct {
	Time       string         `json:"time"`
	Streams    []topStream    `json:"streams"`
	Namespaces []topNamespace `json:"namespaces"`
	Groups     []topGroup     `json:"groups"`
	// Silent has the nodes that didn't answer, whose shards are left out.
	Silent []string `json:"silent_nodes,omitempty"`
}

type topRates struct {
	Events float64 `json:"events_per_second"`
	Bytes  float64 `json:"bytes_per_second"`
}

type topStream struct {
	Stream string `json:"stream"`
	topRates
}

type topNamespace struct {
	namespaceLine
	topRates
	Refused float64 `json:"refused_per_second"`
	whole   *api.Namespace
}

type topGroup struct {
	groupLine
	Members uint32 `json:"members"`
}

func (t *topCommand) run(ctx context.Context, in invocation) error {
	if t.interval < 100*time.Millisecond {
		return usagef("--interval must be 100ms at least")
	}
	redraws := isTerminal(in.out.stdout) && !in.out.json
	if t.count == 0 && !redraws {
		t.count = 1
	}
	before, err := in.client.Status(ctx)
	for round, at := 0, time.Now(); err == nil && (t.count == 0 || round < t.count); round++ {
		select {
		case <-time.After(t.interval):
		case <-ctx.Done():
			return nil
		}
		var now client.Status
		if now, err = in.client.Status(ctx); err == nil {
			err = t.print(in.out, roundBetween(before, now, time.Since(at)), redraws)
			before, at = now, time.Now()
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func isTerminal(w any) bool {
	file, _ := w.(*os.File)
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0 && !os.SameFile(info, nullDevice)
}

var nullDevice, _ = os.Stat(os.DevNull)

func roundBetween(before, now client.Status, elapsed time.Duration) topRound {
	hot, namespaces, groups := overview.Tenants(now)
	round := topRound{time.Now().UTC().Format(api.TimeLayout), []topStream{}, []topNamespace{}, []topGroup{}, overview.Absent(now)}
	for _, s := range hot {
		round.Streams = append(round.Streams, topStream{s.Stream, topRates{s.EventsPerSecond, s.BytesPerSecond}})
	}
	for _, g := range groups {
		round.Groups = append(round.Groups, topGroup{lineOfGroup(client.GroupStatus{Group: client.Group{Name: g.Group, Streams: g.Streams}, Lag: g.Lag}), g.Members})
	}
	// Totals begin again with each boot, so only those that answered both times count.
	_, was, _ := overview.Tenants(bootsAlsoIn(before, now))
	_, is, _ := overview.Tenants(bootsAlsoIn(now, before))
	for _, n := range namespaces {
		rate := func(total func(*api.Namespace) uint64) float64 {
			return max(float64(total(withPrefix(is, n.Prefix)))-float64(total(withPrefix(was, n.Prefix))), 0) / elapsed.Seconds()
		}
		round.Namespaces = append(round.Namespaces, topNamespace{
			lineOfNamespace(n), topRates{rate((*api.Namespace).GetAppendedEvents), rate((*api.Namespace).GetAppendedBytes)},
			rate((*api.Namespace).GetRefusedForQuota) + rate((*api.Namespace).GetRefusedForRate), n,
		})
	}
	slices.SortStableFunc(round.Namespaces, func(a, b topNamespace) int {
		return cmp.Or(cmp.Compare(b.Events+b.Refused, a.Events+a.Refused), cmp.Compare(b.Used, a.Used))
	})
	slices.SortStableFunc(round.Groups, func(a, b topGroup) int { return cmp.Compare(b.Lag, a.Lag) })
	return round
}

func bootsAlsoIn(s, other client.Status) client.Status {
	return client.Status{Nodes: slices.DeleteFunc(slices.Clone(s.Nodes), func(n *api.NodeStatus) bool {
		return !slices.ContainsFunc(other.Nodes, func(o *api.NodeStatus) bool { return o.Boot == n.Boot })
	})}
}

func withPrefix(namespaces []*api.Namespace, prefix string) *api.Namespace {
	if i := slices.IndexFunc(namespaces, func(n *api.Namespace) bool { return n.Prefix == prefix }); i >= 0 {
		return namespaces[i]
	}
	return nil
}

func (t *topCommand) print(out *output, round topRound, redraw bool) error {
	if out.json {
		return out.object(round)
	}
	earlier := t.plots
	t.plots = map[[2]string][]float64{}
	plot := func(table, name string, value float64) string {
		values := append(earlier[[2]string{table, name}], value)
		values = values[max(len(values)-plotted, 0):]
		t.plots[[2]string{table, name}] = values
		return sparkline(values)
	}
	number := func(n float64) string { return humanize.CommafWithDigits(n, 1) }
	streams := [][]any{{"STREAM", "EVENTS/S", "BYTES/S", "EVENTS LATELY"}}
	for _, s := range round.Streams {
		streams = append(streams, []any{s.Stream, number(s.Events), humanize.Bytes(uint64(s.Bytes)), plot("stream", s.Stream, s.Events)})
	}
	namespaces := [][]any{{"NAMESPACE", "EVENTS/S", "BYTES/S", "REFUSED/S", "RATE", "USED", "QUOTA", "EVENTS LATELY"}}
	for _, n := range round.Namespaces {
		namespaces = append(namespaces, []any{n.Prefix + "*", number(n.Events), humanize.Bytes(uint64(n.Bytes)), number(n.Refused),
			describeRate(n.whole), describeUse(n.whole), describeQuota(n.whole), plot("namespace", n.Prefix, n.Events)})
	}
	groups := [][]any{{"GROUP", "MEMBERS", "LAG", "OLDEST", "RUNNING", "WAITING", "FAILING", "PARKED", "LAG LATELY"}}
	for _, g := range round.Groups {
		groups = append(groups, []any{g.Group, g.Members, g.describeLag(), time.Duration(g.LagMillis) * time.Millisecond, g.Running, g.Waiting, g.Failing, g.Parked,
			plot("group", g.Group, float64(g.Lag))})
	}

	var screen bytes.Buffer // One write, or a terminal would flicker.
	if redraw {
		screen.WriteString("\x1b[H\x1b[2J")
	}
	var err error
	for _, rows := range [][][]any{streams, namespaces, groups} {
		err = errors.Join(err, (&output{stdout: &screen}).table(rows[:min(len(rows)-1, t.rows)+1]))
		screen.WriteString("\n")
	}
	if len(round.Silent) > 0 {
		fmt.Fprintf(&screen, "No answer from %s, whose shards are left out.\n\n", strings.Join(round.Silent, ", "))
	}
	_, written := screen.WriteTo(out.stdout)
	return errors.Join(err, written)
}

// sparkline draws values from 0 up to the highest.
func sparkline(values []float64) string {
	if len(values) < 2 {
		return ""
	}
	bars, line := []rune("▁▂▃▄▅▆▇█"), make([]rune, len(values))
	for i, value := range values {
		line[i] = bars[int(value/cmp.Or(slices.Max(values), 1)*float64(len(bars)-1))]
	}
	return string(line)
}
