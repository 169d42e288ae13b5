package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// These stories are about a timer's payload, which must go with its stream's events, and about the pending timer, which must not.

// erasureTime is what promises 27 and 92 allow.
const erasureTime = 12*memdisk.PacksWithin + 3*time.Second

func erasing(nodes int) sim.Config {
	config := archiving(0)
	config.Nodes, config.ArchiveAfter, config.Retention = nodes, memdisk.PacksWithin, day
	return config
}

// copiesOf lists the logs, checkpoints and objects that have some text.
func (s *story) copiesOf(text string) (places []string) {
	for _, n := range s.Nodes {
		if n.Disk.LogHas(text) {
			places = append(places, fmt.Sprint("the log of ", n))
		}
		if n.Disk.CheckpointHas(0, text) {
			places = append(places, fmt.Sprint("the checkpoint of ", n))
		}
	}
	for _, name := range s.Bucket.Names("") {
		if strings.Contains(string(s.Bucket.Objects[name]), text) {
			places = append(places, name)
		}
	}
	return places
}

func (s *story) untilInNoLog(text string) {
	s.t.Helper()
	s.until(func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Running() && n.Disk.LogHas(text) })
	})
}

// untilSavedWith waits until the replicas' checkpoints and a snapshot in the archive have some text.
func (s *story) untilSavedWith(text string) {
	s.t.Helper()
	s.RunUntil(2*time.Minute, func() bool {
		snapshots := slices.DeleteFunc(s.copiesOf(text), func(place string) bool { return !strings.HasSuffix(place, ".snapshot") })
		return len(snapshots) > 0 && !slices.ContainsFunc(s.Replicas(0), func(n *sim.Node) bool { return !n.Disk.CheckpointHas(0, text) })
	})
}

// removalsOfOrders take all that the stream has so far. Each returns when that is hidden.
var removalsOfOrders = map[string]func(*story){
	"a deletion": func(s *story) { s.client.Delete(orders, nil).Must() },
	"a trim":     func(s *story) { s.client.Trim(orders, uint64(s.logEnd())).Must() },
	"a retention": func(s *story) {
		s.limitOrders(&api.SetNamespaceRequest{Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}}, func() {})
	},
	"a quota": func(s *story) {
		s.limitOrders(&api.SetNamespaceRequest{QuotaBytes: new(uint64(1 << 20)), WhenFull: api.WhenFull_TRIM}, func() {
			s.client.Append(orders+"/filler", strings.Repeat("x", 100_000)).Must()
			s.Run(time.Second)
		})
	},
}

// limitOrders gives the stream a namespace, and repeats a step until the floor of that has passed the log's present end.
func (s *story) limitOrders(limit *api.SetNamespaceRequest, step func()) {
	s.t.Helper()
	end := s.logEnd()
	limit.Prefix, limit.Confirm = orders[:3], true
	s.SetNamespace(limit)
	for began := s.Now(); s.Map().Shards[0].Floors().Of([]byte(orders)) < end; s.Run(100 * time.Millisecond) {
		s.expect(s.Now()-began < 5*time.Minute, "the floor has not moved")
		step()
	}
}

func TestTheEndedTimersOfAStreamGoWithItsEvents(t *testing.T) {
	const id = "Jq5/uZ8w"
	ends := map[string]func(*story){
		"fired": func(s *story) { s.RunUntil(3*time.Minute, func() bool { return len(s.fired(orders)) > 0 }) },
		"replaced": func(s *story) {
			s.client.Write(sim.TimerAfter(orders, id, 0, "another")).Must()
			s.untilFired(orders, 1)
		},
		"cancelled": func(s *story) { s.client.Write(sim.TimerCancellation(orders, id)).Must() },
	}
	for removal, remove := range removalsOfOrders {
		for ended, end := range ends {
			t.Run(ended+" before "+removal, func(t *testing.T) {
				s := begin(t, erasing(3))
				s.client.Write(sim.TimerAfter(orders, id, 2*time.Minute, secret)).Must()
				s.client.Write(sim.TimerAfter("other", "kept", day, public)).Must()
				s.untilSavedWith(secret)
				end(s)
				remove(s)
				s.Run(erasureTime)
				s.expectList(s.copiesOf(secret))
				s.expectList(s.copiesOf(id))
				s.expect(s.Writer(0).Disk.LogHas(public), "another stream's timer has left the log")
				s.expectList(s.pendingTimers(), "kept")
			})
		}
	}
}

func TestADeletionErasesAPendingTimer(t *testing.T) {
	for _, trimmed := range []bool{false, true} { // After a trim, only checkpoints and snapshots have it.
		for wait := time.Duration(0); wait < time.Second; wait += 400 * time.Millisecond {
			t.Run(fmt.Sprint(trimmed, wait), func(t *testing.T) {
				s := begin(t, erasing(3))
				s.client.Write(sim.TimerAfter(orders, "t", day, secret)).Must()
				s.untilSavedWith(secret)
				if trimmed {
					removalsOfOrders["a trim"](s)
				}
				s.Run(erasureTime + wait)
				s.client.Delete(orders, nil).Must()
				s.Run(erasureTime)
				s.expectList(s.copiesOf(secret))
			})
		}
	}
}

// withFormerStandIn returns a node that is no replica and no home, and whose checkpoint has a timer of orders.
func withFormerStandIn(t *testing.T) (s *story, standIn *sim.Node) {
	s = begin(t, erasing(4))
	_, away, _ := s.cast()
	standIn = s.Others(s.Replicas(0)...)[0]
	away.Crash()
	s.until(func() bool { return slices.Contains(s.Replicas(0), standIn) })
	s.client.Write(sim.TimerAfter(orders, "t", day, secret)).Must()
	s.client.Write(sim.TimerAfter("other", "kept", day, public)).Must()
	s.untilSavedWith(public)
	away.Start()
	s.Settle()
	s.expect(!slices.Contains(s.Replicas(0), standIn) && standIn.Disk.CheckpointHas(0, secret), "no former replica has the timer")
	return s, standIn
}

func TestADeletionErasesATimerAtAFormerStandIn(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint(restarts), func(t *testing.T) {
			s, standIn := withFormerStandIn(t)
			if restarts {
				s.restartEach()
			}
			s.client.Delete(orders, nil).Must()
			s.Run(erasureTime)
			s.expectList(s.copiesOf(secret))

			s.Writer(0).Crash()
			s.until(func() bool { return slices.Contains(s.Replicas(0), standIn) })
			s.expectList(s.pendingTimers(), "kept")
			s.untilSavedWith(public)
		})
	}
}

func TestAFormerStandInKeepsItsCheckpointUntilAPeerShowsANewer(t *testing.T) {
	s, standIn := withFormerStandIn(t)
	s.Drop(func(m sim.Message) bool {
		if m.From == standIn {
			m.Fetches = nil
		}
		return false
	})
	s.client.Delete(orders, nil).Must()
	s.Run(erasureTime)
	s.expect(standIn.Disk.CheckpointHas(0, public), "it has deleted what may be the last checkpoint")
	s.Heal()
	s.until(func() bool { return len(s.copiesOf(secret)) == 0 })
}

func TestAPendingTimerOutlivesTheRecordThatSetIt(t *testing.T) {
	// Each of these follows the purge. The last replica was down during that, and has a checkpoint from before the setting.
	troubles := map[string]func(s *story, behind *sim.Node){
		"a restart of all": func(s *story, behind *sim.Node) {
			for _, n := range s.Others(behind) {
				n.Crash()
				n.Start()
			}
			behind.Start()
		},
		"new disks": func(s *story, behind *sim.Node) {
			behind.Start()
			s.Settle()
			s.replaceEveryDisk()
		},
		"a recovery from the one that caught up": func(s *story, behind *sim.Node) {
			behind.Start()
			s.Settle()
			s.untilInNoLog(secret)
			s.rebuildFrom(behind)
			s.confirmRecovery()
		},
	}
	for removal, remove := range removalsOfOrders {
		for name, trouble := range troubles {
			if removal == "a deletion" {
				continue
			}
			t.Run(removal+" and "+name, func(t *testing.T) {
				s := begin(t, erasing(3))
				s.client.Write(sim.TimerAfter("other", "t", 5*time.Minute, public)).Must()
				s.untilSavedWith(public)
				behind := s.Replicas(0)[2]
				behind.Crash()
				s.client.Write(sim.TimerAfter(orders, "t", 5*time.Minute, secret)).Must()
				remove(s)
				s.untilInNoLog(secret)
				s.Run(erasureTime)
				_, pending, contents := s.archivedTimers(s.Bucket.Objects)
				s.expectList(pending, orders, "other")
				s.expect(contents.Unaccepted == 0 && !contents.Unconfirmed, "a restore reports a loss: %+v", contents)

				trouble(s, behind)
				s.Settle()
				s.client = s.NewClient()
				s.expectList(s.pendingTimers(), "t", "t")
				s.Run(5 * time.Minute)
				s.expectList(s.pendingTimers())
				s.expect(s.Writer(0).Status().Counters["timers_fired"] == 2, "not both have fired, once each")
			})
		}
	}
}

func TestATimerThatALostDeletionHadErasedComesBack(t *testing.T) {
	s := begin(t, erasing(3))
	s.client.Write(sim.TimerAfter(orders, "t", 5*time.Minute, secret)).Must()
	s.Run(5 * time.Second)
	s.WaivePromises()
	survivor := s.Replicas(0)[2]
	lost := s.Others(survivor)
	survivor.Kill()
	s.client.Delete(orders, nil).Must()
	s.untilInNoLog(secret)
	s.until(func() bool { return !s.bucketHas(secret) })
	for _, n := range lost {
		n.Kill()
	}
	survivor.Start()
	s.Run(3 * time.Second)
	s.recover(lost...)
	putBack(lost...)
	s.Settle()
	for _, n := range s.Nodes {
		s.expect(n.Disk.LogHas(secret), "%v lacks the setting, and status is clean", n)
	}
	s.confirmRecovery()
	replaceDisks(survivor)
	s.Settle()
	s.client = s.NewClient()
	s.expectList(s.pendingTimers(), "t")
	s.Run(5 * time.Minute)
	s.expectList(s.sureEvents(), secret)
}

func TestATimerThatOnlyLostCheckpointsHadIsReportedAsALoss(t *testing.T) {
	s := begin(t, sim.Config{Retention: day})
	s.setTimer(time.Hour, orders, "trimmed")
	s.setTimer(time.Hour, "other", "kept")
	removalsOfOrders["a trim"](s)
	s.untilInNoLog("trimmed")
	s.WaiveLost()
	s.damageTheCheckpoints()
	s.acceptUntilServed()
	s.expect(s.Map().Doubts().State != 0, "the state is not in doubt")
	s.confirmState()
	s.expectList(s.pendingTimers(), "kept")
}
