//go:build tools

package tools

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// checkChurn runs a package's churn program through faults. That has thousands of watches, a loop that is slow at times,
// and clients that it closes at random moments. The seed picks the faults and the program's choices, but not their timing.
func checkChurn(t *testing.T, l language, dir string) {
	const seed, mostDescriptors = 1, 150
	c, dice := startCluster(t), rand.New(rand.NewPCG(seed, 0))
	program := start(t, "env", script(dir, l.exec("churn"), fmt.Sprint("SEED=", seed), addrVariable(c.Addrs()...))...)
	await(t, program.output, "ready")
	for range 3 {
		time.Sleep(time.Duration(dice.IntN(2000)) * time.Millisecond)
		n, frozen := c.Nodes()[dice.IntN(3)], dice.IntN(2) == 0
		if frozen {
			n.Pause()
		} else {
			n.Kill()
		}
		if time.Sleep(time.Duration(dice.IntN(3000)) * time.Millisecond); frozen {
			n.Resume()
		} else {
			check(t, n.Start())
		}
	}
	// One node is left, and no shard. That outlasts the silence that a watch allows.
	check(t, c.WaitRepaired(t.Context()))
	down := c.Nodes()[dice.IntN(2):][:2]
	for _, n := range down {
		n.Kill()
	}
	time.Sleep(8 * time.Second)
	for _, n := range down {
		check(t, n.Start())
	}
	check(t, c.WaitRepaired(t.Context()))
	time.Sleep(2 * time.Second)
	check(t, program.cmd.Process.Signal(syscall.SIGUSR2))
	output := await(t, program.output, "all done")

	stored, watched, outcomes := map[string][]string{}, map[string][]string{}, map[string]int{}
	for line := range strings.Lines(output) {
		words := append(strings.Fields(line), "")
		switch words[0] {
		case "descriptors":
			if count, _ := strconv.Atoi(words[1]); count == 0 || count > mostDescriptors {
				t.Errorf("the program had %s descriptors", words[1])
			}
		case "watched":
			watched[words[1]] = append(watched[words[1]], words[2])
		case "append", "put":
			kind, name, text, outcome := words[0], words[1], words[2], words[3]
			if _, known := stored[kind+name]; !known {
				stored[kind+name] = c.contents(kind, name)
			}
			copies := len(slices.DeleteFunc(slices.Clone(stored[kind+name]), func(one string) bool { return one != text }))
			if copies > 1 || outcome == "acknowledged" && copies == 0 || outcome == "refused" && copies > 0 {
				t.Errorf("the %s of %s to %s was %s, and has %d copies", kind, text, name, outcome, copies)
			}
			outcomes[kind+" "+outcome]++
		}
	}
	for stream, texts := range watched { // Each ends at the first event that says "last".
		if all := stored["append"+stream]; len(all) < len(texts) || !slices.Equal(texts, all[:len(texts)]) {
			t.Errorf("the watch of %s got %v, and the stream has %v", stream, texts, all)
		}
	}
	if t.Log(outcomes); len(watched) != 50 || outcomes["append acknowledged"] == 0 {
		t.Errorf("%d watches had events, and the outcomes were %v", len(watched), outcomes)
	}
}

// contents returns a stream's events, or a key's value if it has one.
func (c cluster) contents(kind, name string) (texts []string) {
	if kind == "put" {
		value, err := c.client.Get(c.t.Context(), name)
		if errors.Is(err, client.ErrNoValue) {
			return nil
		}
		check(c.t, err)
		return []string{string(value.Data)}
	}
	for options, more := (client.ReadOptions{}), true; more; {
		page, err := c.client.Read(c.t.Context(), name, options)
		check(c.t, err)
		for _, event := range page.Events {
			texts = append(texts, string(event.Data))
		}
		options.After, more = page.Cursor(), page.More
	}
	return texts
}
