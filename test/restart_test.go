package test

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
)

// A load appends numbers to one stream through `tideline append`, and watches it.
type load struct {
	cluster
	appender, watcher *process
	acks              []line
}

func startLoad(c cluster) *load {
	l := &load{cluster: c, appender: c.start("append", "numbers"), watcher: c.start("watch", "--stream", "numbers")}
	l.watcher.next("progress")
	l.during(func() {})
	return l
}

// during keeps appending before, through and after a fault. Every append must succeed.
func (l *load) during(fault func()) {
	l.t.Helper()
	over, sent := make(chan struct{}), make(chan int, 1)
	go func(n int) {
		for ; ; n += 5 {
			l.appender.feed(numbers(n, n+5))
			select {
			case <-time.After(5 * time.Millisecond):
			case <-over:
				l.appender.feed(numbers(n+5, n+10))
				sent <- n + 10
				return
			}
		}
	}(len(l.acks))
	func() {
		defer close(over)
		fault()
	}()
	for total := <-sent; len(l.acks) < total; {
		l.acks = append(l.acks, l.appender.next(""))
	}
}

// writer returns the node that now writes the stream.
func (l *load) writer() *localcluster.Node {
	l.t.Helper()
	n, err := l.Writer(deadline(l.t), l.acks[0].Shard)
	check(l.t, err)
	return n
}

// verify requires that the watcher and a read both have exactly what was acknowledged.
func (l *load) verify() {
	l.t.Helper()
	l.appender.finish(0)
	watched := make([]line, len(l.acks))
	for i := range watched {
		watched[i] = l.watcher.next("event")
	}
	expectAcked(l.t, watched, l.acks)
	expectAcked(l.t, l.read("numbers"), l.acks)
}

func (c cluster) restart(nodes ...*localcluster.Node) {
	c.t.Helper()
	for _, n := range nodes {
		check(c.t, n.Start())
	}
	check(c.t, c.WaitRepaired(deadline(c.t)))
}

func TestTheWriterIsKilledFrozenAndWiped(t *testing.T) {
	t.Parallel()
	l := startLoad(startCluster(t, localcluster.Config{}))

	killed := l.writer()
	l.during(killed.Kill)
	l.during(func() { l.restart(killed) })

	frozen := l.writer()
	l.during(frozen.Pause)
	l.during(func() {
		frozen.Resume()
		l.restart()
	})

	wiped := l.writer()
	l.during(wiped.Kill)
	check(t, os.RemoveAll(wiped.Dir))
	l.during(func() { l.restart(wiped) })
	l.verify()
}

// The disk comes back after an empty one has taken its place in the cluster.
func TestAReplacedDiskJoinsAgain(t *testing.T) {
	t.Parallel()
	l := startLoad(startCluster(t, localcluster.Config{}))
	n := l.writer()
	l.during(n.Kill)
	check(t, os.Rename(n.Dir, n.Dir+".old"))
	l.during(func() { l.restart(n) })

	l.during(n.Kill)
	check(t, os.RemoveAll(n.Dir))
	check(t, os.Rename(n.Dir+".old", n.Dir))
	l.during(func() { l.restart(n) })
	l.verify()
}

func TestAllNodesAreKilled(t *testing.T) {
	t.Parallel()
	l := startLoad(startCluster(t, localcluster.Config{}))
	holder := l.start("register", "api", "a", "--endpoint", "10.0.0.1:80")
	registered := holder.next("registered")

	l.during(func() {
		localcluster.Kill(l.Nodes()...)
		l.restart(l.Nodes()...)
	})
	l.verify()
	if live := l.run("discover", "api")[0].Instances; len(live) != 1 || live[0].Incarnation != registered.Incarnation {
		t.Errorf("after the restart, the registry has %+v", live)
	}
	holder.signal(syscall.SIGINT).finish(0)
}

func TestARollingRestartHandsOver(t *testing.T) {
	t.Parallel()
	l := startLoad(startCluster(t, localcluster.Config{}))
	for _, n := range l.Nodes() {
		l.during(func() {
			check(t, n.Stop(deadline(t)))
			if log := n.LogTail(); strings.Contains(log, "without a complete handover") {
				t.Errorf("node %d did not hand over", n.Index)
			}
			l.restart(n)
		})
	}
	l.verify()
}

func TestAMinorityTakesNoWrite(t *testing.T) {
	t.Parallel()
	l := startLoad(startCluster(t, localcluster.Config{}))
	writer := l.writer()
	for _, n := range l.Nodes() {
		if n != writer {
			n.Pause()
		}
	}
	l.start("append", "numbers", "doubtful", "--timeout", "1s").fails("tideline status")
	l.start("read", "numbers", "--timeout", "1s").fails("tideline status")
	if status := l.run("status")[0]; len(status.Problems) == 0 {
		t.Error("status shows no problem")
	}
}

func TestANodeIsAddedAndAnotherRetired(t *testing.T) {
	t.Parallel()
	l := startLoad(startCluster(t, localcluster.Config{}))
	retired := l.writer()
	l.during(func() {
		_, err := l.Add()
		check(t, err)
		l.restart()
		l.run("node", "drain", retired.Addr)
		retired.Kill()
		l.run("node", "remove", retired.Addr)
	})
	l.start("node", "remove", retired.Addr).fails("not a member")
	eventually(t, "status shows three nodes and no problem", func() bool {
		status := l.run("status")[0]
		return len(status.Nodes) == 3 && len(status.Problems) == 0
	})
	l.verify()
}

func TestRemovingANodeWarnsWhileAnotherIsAbsent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Nodes: 5})
	check(t, c.WaitRepaired(deadline(t)))
	status, err := c.Node(0).Status(deadline(t))
	check(t, err)
	var dead []string
	for _, member := range status.Members {
		if !member.Voter {
			c.Node(slices.Index(c.Addrs(), member.Address)).Kill()
			dead = append(dead, member.Address)
		}
	}
	removal := c.start("node", "remove", dead[0])
	removal.finish(0)
	if warning := removal.stderr.String(); !strings.Contains(warning, "don't answer ("+dead[1]+")") {
		t.Errorf("with %s absent too, the command said %q", dead[1], warning)
	}
}
