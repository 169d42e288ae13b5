package bench

import (
	"cmp"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/report"
)

var (
	// logLine matches the time, the message and the attributes of a line that a node has logged as text.
	logLine      = regexp.MustCompile(`(?m)^time=(\S+) level=\S+ msg=("[^"]+"|\S+)(.*)`)
	logAttribute = regexp.MustCompile(` (\w+)=("[^"]*"|\S*)`)
)

// readLogs gives figures what the bench's own nodes have logged.
func (r *run) readLogs(figures *report.Collector) error {
	if r.injector == nil {
		return nil
	}
	var lines []report.Logged
	for _, node := range r.injector.Cluster().Nodes() {
		log, err := os.ReadFile(node.Log)
		if err != nil {
			return err
		}
		parsed, err := parseLog(string(log), node.Index, r.own.Clock)
		if err != nil {
			return err
		}
		lines = append(lines, parsed...)
	}
	slices.SortStableFunc(lines, func(a, b report.Logged) int { return cmp.Compare(a.At, b.At) })
	figures.AddLogged(lines)
	return nil
}

func parseLog(log string, node int, clock history.Clock) (lines []report.Logged, err error) {
	for _, match := range logLine.FindAllStringSubmatch(log, -1) {
		at, err := time.Parse(time.RFC3339, match[1])
		if err != nil {
			return nil, err
		}
		line := report.Logged{Node: node, At: clock.At(at), Message: strings.Trim(match[2], `"`), Attributes: map[string]string{}}
		for _, attribute := range logAttribute.FindAllStringSubmatch(match[3], -1) {
			line.Attributes[attribute[1]] = strings.Trim(attribute[2], `"`)
		}
		lines = append(lines, line)
	}
	return lines, nil
}
