package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	injection "github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/bench/workload"
)

// nodeFaults strike each node in turn, so each meets every client at the node that it uses.
var nodeFaults = []workload.Event{
	{Do: workload.Kill, Disk: workload.DiskSame},
	{Do: workload.Pause},
	{Do: workload.Isolate, From: workload.FromPeers},
	{Do: workload.Isolate, From: workload.FromClients},
}

// A suite is a run of the conformance suite: one load, made through the client of each language.
type suite struct {
	*load
	nodes   *injection.Injector
	drivers []*driver
	relay   relay
	// upgrades is set if the nodes begin as an older release, which keeps no delays of retries, and has no timers.
	upgrades bool
	// appended has when each event was sent, by its ID.
	appended sync.Map
}

func conformCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("conform", flag.ExitOnError)
	binary := flags.String("binary", "bin/tideline", "the tideline command")
	older := flags.String("upgrade-from", "", "a released tideline command, which the nodes run at first")
	flags.Parse(args)
	self, err := os.Executable()
	if err != nil {
		return err
	}
	drivers := map[string][]string{"go": {self, "go-driver"}}
	for _, arg := range flags.Args() {
		name, line, found := strings.Cut(arg, "=")
		if !found {
			return fmt.Errorf("%q: give each driver as NAME=COMMAND", arg)
		}
		drivers[name] = []string{"sh", "-c", "exec " + line}
	}

	dir, err := os.MkdirTemp("", "tideline-conformance-")
	if err != nil {
		return err
	}
	log.Printf("if anything fails, the record, logs and disks stay in %s", dir)
	path := filepath.Join(dir, "record.jsonl")
	rec, err := newRecorder(path)
	if err != nil {
		return err
	}
	runErr := errors.Join(runSuite(ctx, rec, *binary, *older, dir, drivers), rec.close())
	ops, err := readRecord(path)
	if err = errors.Join(runErr, err, judgeClients(ops)); err != nil {
		return err
	}
	fmt.Printf("every promise was kept, by %d clients\n", len(drivers))
	return os.RemoveAll(dir)
}

// judgeClients leaves out the two checks of the cluster's own timeliness. They need the audit's probes and deadlines.
func judgeClients(ops []op) error {
	c := check(ops)
	delete(c.findings, "L1")
	delete(c.findings, "P4e")
	_, err := c.report()
	return err
}

func runSuite(ctx context.Context, rec *recorder, binary, older, dir string, drivers map[string][]string) (err error) {
	installed := filepath.Join(dir, "tideline")
	if err := install(cmp.Or(older, binary), installed); err != nil {
		return err
	}
	nodes, err := injection.Start(ctx, injection.Config{
		Cluster: localcluster.Config{Binary: installed, Dir: dir, Shards: 16, Secure: true},
		Events:  nodeFaults,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	local := nodes.Cluster()
	admin, adminErr := local.CreateToken(ctx, "admin", client.Rights{Admin: []string{""}})
	token, tokenErr := local.CreateToken(ctx, "drivers", client.Rights{Read: []string{ownPrefix}, Write: []string{ownPrefix}})
	trust, err := client.TrustFile(local.CA())
	if err = errors.Join(adminErr, tokenErr, err); err != nil {
		return err
	}
	reader, err := client.New(client.Config{Addrs: local.Addrs(), TLS: trust, Token: admin})
	if err != nil {
		return err
	}
	defer reader.Close()

	running, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	s := &suite{upgrades: older != "", load: &load{recorder: rec, running: running, clients: []*client.Client{reader}}, nodes: nodes}
	if s.cluster, err = reader.Cluster(ctx); err != nil {
		return err
	}
	s.finish(op{Kind: kindCluster, Retention: 24 * time.Hour, Start: rec.start}, nil)
	defer s.relay.close()
	addrs := local.Addrs()
	for i := range addrs {
		if addrs[i], err = s.relay.listen(addrs[i]); err != nil {
			return err
		}
	}
	env := []string{"TIDELINE_ADDR=" + strings.Join(addrs, ","), "TIDELINE_CA=" + local.CA(), "TIDELINE_TOKEN=" + token}
	for name, argv := range drivers {
		d, startErr := startDriver(name, argv, env)
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, d.stop()) }()
		s.drivers = append(s.drivers, d)
	}

	readers := s.startClients()
	defer readers.stop()
	if older == "" {
		err = s.injectFaults(ctx)
	} else {
		err = s.upgradeTo(ctx, binary)
	}
	stopLoad()
	s.work.Wait()
	_, readErr := s.readBack()
	if err = errors.Join(err, readErr, readers.catchUp(ctx)); err != nil || s.upgrades {
		return err
	}
	kinds := map[string]joinFunc{"grpc": joinByGRPC(local.Addrs()[0], token, trust()), "command": joinByCommand(installed, env)}
	for _, d := range s.drivers {
		kinds[d.name] = d.joinCase
	}
	return checkGroupCases(ctx, reader, kinds)
}

func (s *suite) injectFaults(ctx context.Context) error {
	if err := s.awaitWork(ctx); err != nil {
		return fmt.Errorf("before any fault: %w", err)
	}
	for _, fault := range nodeFaults {
		if err := s.strikeEach(ctx, fault); err != nil {
			return err
		}
	}
	log.Printf("%6.1fs  lose answers", s.now().Seconds())
	for range 12 {
		s.relay.loseAnswers()
		sleep(ctx, 300*time.Millisecond)
	}
	outlastLeases := func(ctx context.Context) error {
		sleep(ctx, shortTTL*3/2)
		return nil
	}
	if err := s.during(ctx, workload.Event{Do: workload.Kill, Disk: workload.DiskSame, Node: workload.All}, outlastLeases); err != nil {
		return err
	}
	for _, d := range s.drivers {
		if err := s.awaitWork(ctx); err != nil {
			return err
		}
		s.trespass(d)
		log.Printf("%6.1fs  pause the client in %s", s.now().Seconds(), d.name)
		s.takeTurn(d, func() { d.freeze(func() { outlastLeases(ctx) }) })
	}
	return s.awaitWork(ctx)
}

// strikeEach has each node suffer a fault in turn, until every client has worked beside it.
func (s *suite) strikeEach(ctx context.Context, fault workload.Event) error {
	for i := range s.nodes.Cluster().Nodes() {
		fault.Node = workload.NodeAt(i)
		if err := s.during(ctx, fault, s.awaitWork); err != nil {
			return err
		}
	}
	return nil
}

// during keeps a fault in force for as long as meanwhile takes, and then waits for the repair.
func (s *suite) during(ctx context.Context, e workload.Event, meanwhile func(context.Context) error) error {
	name := strings.TrimSuffix(fmt.Sprintf("%s node %s from %s", e.Do, e.Node, e.From), " from ")
	log.Printf("%6.1fs  %s", s.now().Seconds(), name)
	defer s.finish(op{Kind: kindFault, Absent: true, Sent: s.now()}, nil)
	fault, err := s.nodes.Begin(ctx, e)
	if err == nil {
		err = errors.Join(meanwhile(ctx), fault.Lift())
	}
	if err == nil {
		repairing, cancel := context.WithTimeout(ctx, settleLimit)
		defer cancel()
		err = s.nodes.Cluster().WaitRepaired(repairing)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// awaitWork waits until every client has done every kind of work afresh. So a client that stays
// with a bad node fails the suite, and a slow machine only makes a fault last longer.
func (s *suite) awaitWork(ctx context.Context) error {
	since := s.now()
	kinds := []string{kindWrite, kindEntry, kindRead, kindRenew, kindLookUp, kindHeld, kindPut, kindDelivery}
	if !s.upgrades {
		kinds = append(kinds, workTimer)
	}
	return eventually(ctx, func() (err error) {
		for _, d := range s.drivers {
			for _, kind := range kinds {
				if !d.hasWorkedSince(kind, since) {
					err = errors.Join(err, fmt.Errorf("the client in %s has had no %s since %v", d.name, kind, since))
				}
			}
		}
		return err
	})
}

// eventually repeats a check until it passes, or settleLimit has passed.
func eventually(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, settleLimit)
	defer cancel()
	for {
		if err := check(); err == nil || !sleep(ctx, 50*time.Millisecond) {
			return err
		}
	}
}
