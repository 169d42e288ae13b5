package compare

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/rivals/play"
)

// A table is rows of cells, the heading first.
type table [][]string

// summary has a row for each system.
func (r *Results) summary() table {
	t := table{{"system", "holds", "append p99", "cores", "memory", "freeze test at", "longest append wait", "leases lost"}}
	for _, s := range r.Systems {
		held, frozen := []string{"none of those tried", "-", "-", "-"}, []string{"-", "-", "-"}
		if best := s.held(math.Inf(1)); best != nil {
			held = []string{load(best), report.Wait(best.AppendP99), cores(best.ServerCores), memory(best)}
			if best == s.Sweep[len(s.Sweep)-1] {
				held[0] = "at least " + held[0]
			}
		}
		if f := s.Freeze; f != nil {
			frozen = []string{load(f), cmp.Or(f.GaveUp, report.Wait(f.LongestAppendWait)), fmt.Sprint(f.LeasesLost)}
		}
		t = append(t, append(append([]string{s.System}, held...), frozen...))
	}
	return t
}

// sweeps has a row for each run without a fault.
func (r *Results) sweeps() table {
	t := table{{
		"system", "load", "append p50", "append p99", "delivery p99", "registry delivery p99", "renewal p99", "discovery p99",
		"cores", "memory", "client cores", "holds",
	}}
	for _, s := range r.Systems {
		for _, run := range s.Sweep {
			row := []string{s.System, load(run)}
			for _, ms := range []float64{run.AppendP50, run.AppendP99, run.DeliveryP99, run.RegistryDeliveryP99, run.RenewP99, run.DiscoverP99} {
				row = append(row, report.Wait(ms))
			}
			verdict := "yes"
			if why := run.Shortfall(); why != "" {
				verdict, _, _ = strings.Cut("no: "+why, "\n")
			}
			t = append(t, append(row, cores(run.ServerCores), memory(run), cores(run.ClientCores), verdict))
		}
	}
	return t
}

func load(r *play.Result) string {
	return fmt.Sprintf("%.3g%% (%s/s)", 100*r.Scale, humanize.Comma(int64(math.Round(r.AppendRate))))
}

func cores(n float64) string {
	if n == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", n)
}

func memory(r *play.Result) string {
	if r.ServerRSS == 0 {
		return "-"
	}
	return humanize.Bytes(uint64(r.ServerRSS * 1e6))
}

// Print writes the tables for a terminal, the summary last.
func (r *Results) Print(out io.Writer) {
	for _, t := range []table{r.sweeps(), r.summary()} {
		w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
		fmt.Fprintln(w)
		for _, row := range t {
			fmt.Fprintln(w, strings.Join(row, "\t"))
		}
		w.Flush()
	}
}

func (t table) markdown() string {
	var text strings.Builder
	for i, row := range t {
		fmt.Fprintf(&text, "| %s |\n", strings.Join(row, " | "))
		if i == 0 {
			fmt.Fprintf(&text, "|%s\n", strings.Repeat(" --- |", len(row)))
		}
	}
	return text.String()
}
