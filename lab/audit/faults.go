package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/harborline/tideline/client"
)

// A saboteur injects faults, one at a time. Its seed decides their order, their
// victims and their lengths.
type saboteur struct {
	*cluster
	ctx    context.Context
	rec    *recorder
	random *rand.Rand
}

type fault struct {
	name   string
	inject func(s *saboteur, victim *node) error
}

var faults = []fault{
	{"kill one", func(s *saboteur, n *node) error { return s.restart(syscall.SIGKILL, s.wait, n) }},
	{"stop one", func(s *saboteur, n *node) error { return s.restart(syscall.SIGTERM, s.wait, n) }},
	{"kill two", func(s *saboteur, _ *node) error { return s.restart(syscall.SIGKILL, s.wait, s.some(2)...) }},
	{"kill all", func(s *saboteur, _ *node) error { return s.restart(syscall.SIGKILL, s.outage, s.nodes...) }},
	{"freeze one", func(s *saboteur, n *node) error { return s.freeze(s.wait, n) }},
	{"freeze two", func(s *saboteur, _ *node) error { return s.freeze(s.wait, s.some(2)...) }},
	{"freeze all but one", func(s *saboteur, _ *node) error { return s.freeze(s.outage, s.some(len(s.nodes)-1)...) }},
	{"wipe a disk", func(s *saboteur, n *node) error {
		return s.restart(syscall.SIGKILL, func() error { return os.RemoveAll(n.data) }, n)
	}},
	{"put back an old disk", (*saboteur).rollBack},
	{"flip bits", func(s *saboteur, n *node) error {
		return s.restart(syscall.SIGKILL, func() error { return s.flipBits(n.data) }, n)
	}},
	{"add one and drain one", (*saboteur).replace},
}

func runCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	binary := flags.String("binary", "bin/tideline", "the tideline command")
	seed := flags.Uint64("seed", 1, "decides the faults")
	rounds := flags.Int("rounds", 1, "how many times to inject each fault")
	size := flags.Int("nodes", 5, "the size of the cluster")
	rate := flags.Int("rate", 2000, "pipelined appends a second")
	retention := flags.Duration("retention", 24*time.Hour, "the cluster's retention")
	// These three extend the audit to tokens, to a zone's loss, and to a loss beyond the fault model.
	// Off, since each needs a cluster set up for it: use one after changing what it covers. Their
	// gains weren't measured (journal/reviews/independent-check.md).
	secure := flags.Bool("tls", false, "use TLS, and check tokens too")
	zones := flags.Bool("zones", false, "use three zones, and begin by wiping one")
	loss := flags.Bool("loss", false, "instead of the faults, lose two disks of three, with TLS")
	flags.Parse(args)

	dir, err := os.MkdirTemp("", "tideline-audit-")
	if err != nil {
		return err
	}
	log.Printf("seed %d; if anything fails, the record, logs and disks stay in %s", *seed, dir)
	path := filepath.Join(dir, "record.jsonl")
	rec, err := newRecorder(path)
	if err != nil {
		return err
	}
	s := &saboteur{cluster: &cluster{binary: *binary, dir: dir, retention: *retention}, ctx: ctx, rec: rec, random: rand.New(rand.NewPCG(*seed, 0))}
	inject := func() error { return s.injectAll(*rounds) }
	switch {
	case *loss:
		*size, *secure, inject = 3, true, s.loseTwoDisks
	case *zones:
		s.zones = 3
	}
	runErr := errors.Join(s.run(*size, *rate, *secure, inject), s.stop(syscall.SIGKILL, s.nodes...), rec.close())
	ops, err := readRecord(path)
	if err = errors.Join(runErr, err, judge(ops)); err != nil {
		return err
	}
	if err := tamper(ops); err != nil {
		return err
	}
	return os.RemoveAll(dir)
}

func (s *saboteur) run(size, rate int, secure bool, inject func() error) (err error) {
	for range size {
		if _, err := s.addNode(); err != nil {
			return err
		}
	}
	config := client.Config{Addrs: s.addrs()}
	if secure {
		if config.TLS, err = s.secure(s.ctx); err != nil {
			return err
		}
	}
	if err := s.start(s.nodes...); err != nil {
		return err
	}
	if _, err := s.command(s.ctx, "init", "--timeout", settleLimit.String()); err != nil {
		return err
	}
	if err := s.awaitRepair(s.ctx); err != nil {
		return err
	}
	loading, stopLoad := context.WithCancel(s.ctx)
	loaded := make(chan error)
	go func() { loaded <- drive(loading, s.rec, config, rate, s.retention) }()
	err = inject()
	stopLoad()
	return errors.Join(err, <-loaded)
}

func (s *saboteur) injectAll(rounds int) error {
	if s.zones > 0 {
		if err := errors.Join(s.wipeZone(), s.awaitRepair(s.ctx)); err != nil {
			return fmt.Errorf("wipe a zone: %w", err)
		}
	}
	for range rounds {
		for _, i := range s.random.Perm(len(faults)) {
			sleep(s.ctx, 2*time.Second)
			victim := s.some(1)[0]
			log.Printf("%6.1fs  %s (%s)", s.rec.now().Seconds(), faults[i].name, victim.addr)
			if err := errors.Join(faults[i].inject(s, victim), s.awaitRepair(s.ctx)); err != nil {
				return fmt.Errorf("%s: %w", faults[i].name, err)
			}
		}
	}
	return nil
}

func (s *saboteur) some(n int) []*node {
	nodes := slices.Clone(s.nodes)
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:n]
}

// wait lasts from less than a failover to more than the longest TTL.
func (s *saboteur) wait() error {
	sleep(s.ctx, []time.Duration{100 * time.Millisecond, time.Second, 4 * time.Second, 12 * time.Second}[s.random.IntN(4)])
	return nil
}

// outage is wait, for a time in which no two nodes are running.
func (s *saboteur) outage() error {
	sleep(s.ctx, 200*time.Millisecond) // A signal takes a moment to stop every thread.
	defer s.rec.finish(op{Kind: kindOutage, Sent: s.rec.now()}, nil)
	return s.wait()
}

// areHalf reports whether the others are left in a tie, in which they serve but mark and expire no lease.
func (s *saboteur) areHalf(nodes []*node) bool { return 2*len(nodes) == len(s.nodes) }

func (s *saboteur) restart(signal syscall.Signal, meanwhile func() error, nodes ...*node) error {
	fault := op{Kind: kindFault, Absent: true, Split: s.areHalf(nodes), Planned: signal == syscall.SIGTERM, Sent: s.rec.now()}
	defer func() { s.rec.finish(fault, nil) }()
	if err := s.stop(signal, nodes...); err != nil {
		return err
	}
	err := meanwhile()
	if fault.Planned && len(nodes) == 1 && !fault.Split {
		fault.Sent = s.rec.now() // It has been known to be stopped, and is absent only from when its port opens.
	}
	return errors.Join(err, s.start(nodes...))
}

func (s *saboteur) freeze(meanwhile func() error, nodes ...*node) error {
	defer s.rec.finish(op{Kind: kindFault, Absent: true, Split: s.areHalf(nodes), Sent: s.rec.now()}, nil)
	signalAll(syscall.SIGSTOP, nodes...)
	defer signalAll(syscall.SIGCONT, nodes...)
	return meanwhile()
}

// rollBack copies a disk, lets the node take more writes, and restarts it on the copy.
func (s *saboteur) rollBack(n *node) error {
	old := n.data + ".old"
	err := s.freeze(func() error {
		sleep(s.ctx, 50*time.Millisecond)
		return exec.Command("cp", "-a", n.data, old).Run()
	}, n)
	if err := errors.Join(err, s.awaitRepair(s.ctx)); err != nil {
		return err
	}
	sleep(s.ctx, 5*time.Second)
	return s.restart(syscall.SIGKILL, func() error { return errors.Join(os.RemoveAll(n.data), os.Rename(old, n.data)) }, n)
}

// wipeZone comes before the other faults, which may leave two of a shard's replicas
// in one zone. The promise doesn't cover that.
func (s *saboteur) wipeZone() error {
	sleep(s.ctx, 10*time.Second)
	zone := s.some(1)[0].zone
	nodes := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.zone != zone })
	log.Printf("%6.1fs  wipe a zone (%s)", s.rec.now().Seconds(), zone)
	return s.restart(syscall.SIGKILL, func() (err error) {
		for _, n := range nodes {
			err = errors.Join(err, os.RemoveAll(n.data))
		}
		return errors.Join(err, s.wait())
	}, nodes...)
}

// flipBits damages the large files of a disk, in bytes that are in use. If the small
// ones were hit too, the node would lose its identity, which is only a wipe again.
func (s *saboteur) flipBits(dir string) error {
	const largeFile, flips = 256 << 10, 20
	return filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) < largeFile {
			return err
		}
		// How many files there are depends on timing, so don't draw from the seed's stream.
		for tries, flipped := 0, 0; tries < 100*flips && flipped < flips; tries++ {
			if i := rand.N(len(data)); data[i] != 0 {
				data[i] ^= 1 << rand.N(8)
				flipped++
			}
		}
		return os.WriteFile(path, data, 0o644)
	})
}

// replace adds a node, then drains, stops and removes another.
func (s *saboteur) replace(old *node) error {
	added, err := s.addNode()
	if err != nil {
		return err
	}
	if err := errors.Join(s.start(added), s.awaitRepair(s.ctx)); err != nil {
		return err
	}
	if _, err := s.command(s.ctx, "node", "drain", old.addr); err != nil {
		return err
	}
	defer s.rec.finish(op{Kind: kindFault, Absent: true, Planned: true, Sent: s.rec.now()}, nil)
	if err := s.stop(syscall.SIGKILL, old); err != nil {
		return err
	}
	s.nodes = slices.DeleteFunc(s.nodes, func(n *node) bool { return n == old })
	_, err = s.command(s.ctx, "node", "remove", old.addr)
	return err
}
