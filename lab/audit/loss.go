package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/harborline/tideline/client"
)

// loseTwoDisks goes beyond the fault model, in a cluster of three. The survivor is
// stopped first, so the others take acknowledged writes and revocations with them.
func (s *saboteur) loseTwoDisks() error {
	sleep(s.ctx, 10*time.Second)
	nodes := s.some(3)
	if err := s.stop(syscall.SIGTERM, nodes[0]); err != nil {
		return err
	}
	sleep(s.ctx, 4*time.Second)
	err := s.restart(syscall.SIGKILL, func() error { return errors.Join(os.RemoveAll(nodes[1].data), os.RemoveAll(nodes[2].data)) }, nodes...)
	if err != nil {
		return err
	}
	sleep(s.ctx, callTimeout+4*time.Second) // No call from before the loss is left to be retried.
	if s.status(s.ctx) == nil {
		return errors.New("status shows no problem, though two disks are lost")
	}
	if err := s.acceptLoss(nodes[1:]); err != nil {
		return err
	}
	sleep(s.ctx, 10*time.Second)
	return errors.Join(s.restart(syscall.SIGKILL, s.outage, s.nodes...), s.awaitRepair(s.ctx))
}

// acceptLoss recovers without the lost disks, and goes on until status shows a whole cluster, since one loss can hide another.
func (s *saboteur) acceptLoss(lost []*node) error {
	defer s.rec.finish(op{Kind: kindLoss, Sent: s.rec.now()}, nil)
	if _, err := s.command(s.ctx, "recover", "--lost", lost[0].addr+","+lost[1].addr, "--lock-ttl", client.DefaultTTL.String()); err != nil {
		return err
	}
	for deadline := time.Now().Add(settleLimit); ; {
		_, acceptErr := s.command(s.ctx, "accept-loss", "--yes", "--lock-ttl", client.DefaultTTL.String())
		sleep(s.ctx, 2*time.Second)
		err := s.status(s.ctx)
		if err == nil {
			_, err = s.command(s.ctx, "confirm-recovery", "--yes")
			return err
		}
		if time.Now().After(deadline) || s.ctx.Err() != nil {
			return fmt.Errorf("stuck after accept-loss: %w", errors.Join(acceptErr, err))
		}
	}
}

// voidedByLoss are the promises that rest on nothing being lost. D8 takes their place.
var voidedByLoss = []string{"P1a", "P3d", "P4c", "P5a", "P5b", "P5c", "D3", "D5", "D6", "L1", "L2", "L3"}

// checkLoss wants a loss to be told to every reader, and only once it is accepted,
// and wants no incarnation used again. P1b already wants that of positions.
func (c *checker) checkLoss(loss *op) {
	for _, promise := range voidedByLoss {
		delete(c.findings, promise)
	}
	gaps := map[uint32][]span{}
	for o := range c.each(kindRead, kindReadBack) {
		if o.ok() {
			c.checkPage("D8", o, o.Spans[0])
		} else if o.Kind == kindReadBack && o.failedWith(client.ErrLost) {
			gaps[o.Spans[0].Shard] = append(gaps[o.Spans[0].Shard], o.Spans[0])
		}
	}
	for shard, facts := range c.shards {
		highest := map[[2]string]uint64{}
		for _, f := range facts {
			inGap := func(gap span) bool { return gap.From <= f.Offset && f.Offset < gap.Horizon }
			if !f.readBack && (f.sent() > loss.Got || !slices.ContainsFunc(gaps[shard], inGap)) {
				c.breach("D8", "%+v is gone, and is no part of a loss that the read-back was told of", f.entry)
			}
			if name := [2]string{f.Name, f.Instance}; f.Type == client.Registered {
				if f.Incarnation <= highest[name] {
					c.breach("D8", "%+v follows incarnation %d", f.entry, highest[name])
				}
				highest[name] = f.Incarnation
			}
		}
	}
	c.checkResyncs(loss, gaps)
}

// checkResyncs wants each watcher to cross a gap by a resync, even one that has seen all
// that was lost: it must learn that the cluster no longer has it. Until the loss is accepted, it may
// still be reading what it was sent before, across all gaps but the last. P3 wants that to be complete.
func (c *checker) checkResyncs(loss *op, gaps map[uint32][]span) {
	type place struct {
		watcher int
		shard   uint32
	}
	places := map[place]uint64{}
	for o := range c.each(kindWatch, kindEntry, kindSnapshot, kindResync, kindProgress) {
		spans := o.Spans
		if o.Kind == kindEntry {
			spans = []span{{Shard: o.Entries[0].Shard, Next: o.Entries[0].Offset + 1}}
		}
		if o.Kind == kindResync && o.Got < loss.Sent {
			c.breach("D8", "watcher %d got a resync at %v, before the loss was accepted", o.Watcher, o.Got)
		}
		for _, s := range spans {
			from, begun := places[place{o.Watcher, s.Shard}]
			crosses := func(gap span) bool { return from < gap.Horizon && gap.Horizon <= s.Next }
			early := o.Got < loss.Sent && slices.ContainsFunc(gaps[s.Shard], func(gap span) bool { return s.Next < gap.Horizon })
			if begun && !early && o.Kind != kindResync && slices.ContainsFunc(gaps[s.Shard], crosses) {
				c.breach("D8", "a %s at %v takes watcher %d over a loss, from %d to %+v", o.Kind, o.Got, o.Watcher, from, s)
			}
			places[place{o.Watcher, s.Shard}] = s.Next
		}
	}
}
