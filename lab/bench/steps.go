package bench

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/harborline/tideline/lab/bench/report"
)

// logLine matches the time and the message of a line that a node has logged as text.
var logLine = regexp.MustCompile(`(?m)^time=(\S+) level=\S+ msg="([^"]+)"`)

// addLoggedSteps adds to each event's steps what the nodes logged just after it struck.
func (r *run) addLoggedSteps(result *report.Report) error {
	logged := map[string][]time.Duration{}
	for _, node := range r.injector.Cluster().Nodes() {
		log, err := os.ReadFile(node.Log)
		if err != nil {
			return err
		}
		for _, line := range logLine.FindAllSubmatch(log, -1) {
			at, err := time.Parse(time.RFC3339, string(line[1]))
			if err != nil {
				return err
			}
			logged[string(line[2])] = append(logged[string(line[2])], r.own.Clock.At(at))
		}
	}
	for i := range result.Events {
		e := &result.Events[i]
		if len(e.Nodes) == 0 {
			continue
		}
		for _, message := range slices.Sorted(maps.Keys(logged)) {
			var times []time.Duration
			for _, at := range logged[message] {
				// A log's times are rounded down to the millisecond.
				if since := at - e.StruckAt; since > -time.Millisecond && since < report.StepsSpan {
					times = append(times, since)
				}
			}
			e.AddStep("log: "+message, times...)
		}
	}
	return nil
}
