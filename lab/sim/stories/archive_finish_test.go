package stories

import (
	"errors"
	"fmt"
	mapping "maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/lab/sim"
)

// neverArchiving uploads nothing in the time of a story, unless the archive is finished.
func neverArchiving() sim.Config {
	return sim.Config{Shards: 3, ArchiveAfter: 10 * time.Minute, Retention: 24 * time.Hour}
}

func (s *story) stopWrites() {
	s.t.Helper()
	s.until(func() bool { return s.Map().HasArchive() })
	answer := s.repeat(s.Leader(), &api.Admin{FinishArchive: new(s.Map().Finish.ID)})
	s.expect(answer.Code == api.Code_OK, "the answer is %v", answer)
}

func (s *story) finishArchive() {
	s.t.Helper()
	s.stopWrites()
	s.until(func() bool { return s.Map().Unmarked() == 0 })
}

func (s *story) startResuming() {
	s.t.Helper()
	answer := s.repeat(s.Leader(), &api.Admin{ResumeWrites: new(s.Map().Finish.ID)})
	s.expect(answer.Code == api.Code_OK, "the answer is %v", answer)
}

func (s *story) untilResumed() {
	s.t.Helper()
	s.until(func() bool { return !s.Map().Finish.RefusesWrites() })
	s.Run(time.Second)
}

func (s *story) expectOpenEnded(shards int) (events []string) {
	s.t.Helper()
	events, contents := s.salvageEra(s.Map().Eras.Present())
	s.expect(contents.OpenEnded == shards && contents.Unaccepted == 0, "a restore would end %d shards in a loss, and lack %d stretches", contents.OpenEnded, contents.Unaccepted)
	return events
}

func (s *story) expectReadOnly(op *sim.Op) {
	s.t.Helper()
	err := op.Wait().Err
	s.expect(errors.Is(err, clientcore.ErrRefused) && strings.Contains(err.Error(), "tideline archive resume"), "the write gave %v", err)
}

func TestAFinishedArchiveHasEveryWriteAndEndsInNoLoss(t *testing.T) {
	s := begin(t, neverArchiving())
	s.save("last")
	s.client.Write(&api.Write{Name: "reader", Cursor: []byte("kept")}).Must()
	s.Run(2 * time.Second)
	s.finishArchive()
	s.expectList(s.expectOpenEnded(0), "last")
	_, contents := s.salvageArchive()
	s.expect(len(contents.Cursors) == 1, "a restore would have the values %v", contents.Cursors)
	s.untilSaid("The archive is finished")
	s.CheckSalvage()
}

func TestAFinishedClusterTakesOnlyTheRegistrysWrites(t *testing.T) {
	s := begin(t, neverArchiving())
	s.save("last")
	s.Run(2 * time.Second)
	s.finishArchive()
	for range 2 {
		s.expectReadOnly(s.client.Append(orders, s.client.Unique()))
		s.expectReadOnly(s.client.Write(&api.Write{Name: "reader", Cursor: []byte("late")}))
		s.expectReadOnly(s.client.Delete(orders, nil))
		change := &api.NamespaceChange{Id: 1, Revision: new(uint64(0)), Request: &api.SetNamespaceRequest{Prefix: "a/"}}
		s.expect(s.repeat(s.Leader(), &api.Admin{SetNamespace: change}).Code == api.Code_INVALID, "a namespace could be set")
		s.client.Register("billing", s.client.Unique(), time.Second).Must()
		s.expectList(s.client.Read(orders), "last")
		s.Run(10 * time.Second)
		s.expectList(s.expectOpenEnded(0), "last")
		for _, n := range s.Nodes {
			n.Crash()
		}
		s.startAll()
		s.Settle()
	}
}

func TestWritesResumeOnlyOnceTheFinalMarkersAreVoid(t *testing.T) {
	s := begin(t, neverArchiving())
	s.save("first")
	s.Run(2 * time.Second)
	s.finishArchive()
	marked := mapping.Clone(s.Bucket.Objects)
	s.Bucket.Down = true
	s.startResuming()
	s.untilSaid("writes can't resume")
	s.Run(30 * time.Second)
	s.expectReadOnly(s.client.Append(orders, s.client.Unique()))
	s.Bucket.Down = false
	s.untilResumed()
	s.save("second")
	s.expectList(s.expectOpenEnded(3), "first")

	whole := s.Bucket.Objects
	s.Bucket.Objects = marked // As if nothing but the voiding had reached the bucket since.
	for name := range whole {
		if strings.Contains(name, "/resumed/") {
			marked[name] = nil
		}
	}
	s.expectOpenEnded(3)
	s.Bucket.Objects = whole

	s.finishArchive()
	s.expectList(s.expectOpenEnded(0), "first", "second")
}

func TestANodeWithABucketOfItsOwnCannotResumeWrites(t *testing.T) {
	s := begin(t, neverArchiving())
	s.Run(2 * time.Second)
	s.finishArchive()
	stray := s.Nodes[0]
	stray.Stop()
	stray.Bucket = s.NewBucket()
	stray.Bucket.Objects = mapping.Clone(s.Bucket.Objects)
	stray.Start()
	s.Settle()
	s.Bucket.Down = true
	s.startResuming()
	s.Run(time.Minute)
	s.expectReadOnly(s.client.Append(orders, s.client.Unique()))
	s.Bucket.Down = false
}

// A recovery from the absent member's disk would know nothing of the stop, and take writes.
func TestNoFinalMarkerIsUploadedUntilEveryMemberHasSavedTheStop(t *testing.T) {
	s := begin(t, archiving(0))
	s.archiveMany(1)
	absent := s.Others(s.Leader())[0]
	absent.Crash()
	s.Run(2 * time.Second)
	s.stopWrites()
	s.untilSaid("running or removed: " + absent.Addr)
	s.Run(20 * time.Second)
	s.expectOpenEnded(1)
	absent.Start()
	s.until(func() bool { return s.Map().Unmarked() == 0 })

	s.WaivePromises()
	for _, n := range s.Nodes {
		n.Crash()
	}
	absent.Start()
	s.Run(3 * time.Second)
	lost := s.Others(absent)
	s.recover(lost...)
	replaceDisks(lost...)
	s.Settle()
	s.confirmRecovery()
	s.client = s.NewClient()
	s.expectReadOnly(s.client.Append(orders, s.client.Unique()))
	s.startResuming()
	s.untilResumed()
	s.save("after")
}

// The survivor's disk has the stop, but not that every member had saved it, after which the markers were uploaded.
func TestAResumeVoidsMarkersOfWhichARecoveredClusterKnowsNothing(t *testing.T) {
	config := neverArchiving()
	config.Nodes = 5
	s := begin(t, config)
	s.Run(2 * time.Second)
	others := s.Others(s.Leader())
	survivor, slow := others[0], others[1]
	slow.Stop()
	s.Run(2 * time.Second)
	s.stopWrites()
	s.until(func() bool { return len(s.Map().YetToStop()) == 1 })
	survivor.Stop()
	s.Run(5 * time.Second)
	slow.Start()
	s.until(func() bool { return s.Map().Unmarked() == 0 })

	s.WaivePromises()
	s.crashEveryNode()
	s.Bucket.Down = true
	survivor.Start()
	s.Run(3 * time.Second)
	lost := s.Others(survivor)
	s.recover(lost...)
	replaceDisks(lost...)
	for finish := survivor.Map().Finish; finish.State == shardmap.Stopping; finish = survivor.Map().Finish {
		s.Dial(survivor).Send(&api.Request{Admin: &api.Admin{ResumeWrites: &finish.ID}})
		s.Run(10 * time.Millisecond)
		s.expect(s.Now() < 2*time.Minute, "the cluster takes no order")
	}
	s.expect(survivor.Map().Finish.State != shardmap.Stopped, "the order came only after every member had saved the stop again")
	s.Run(10 * time.Second)
	s.confirmRecovery()
	s.client = s.NewClient()
	s.expectReadOnly(s.client.Append(orders, s.client.Unique()))
	s.Bucket.Down = false
	s.untilResumed()
	s.save("after")
	_, contents := s.salvageArchive()
	s.expect(contents.OpenEnded == config.Shards, "a restore would end %d shards in a loss", contents.OpenEnded)
}

// startCopyFromBeforeAFinish returns disks that know nothing of their original's finish.
// They have acknowledged a write in every shard, and their bucket is down.
func startCopyFromBeforeAFinish(t *testing.T) *story {
	config := archiving(0)
	config.Seed, config.Shards = *seed, 3
	original, copied := newStory(t, config), newStory(t, config)
	for _, s := range []*story{original, copied} {
		s.saveInEveryShard("before the copy")
		s.Run(5 * time.Second)
	}
	copied.crashEveryNode()
	copied.Rand.Uint64() // Otherwise the two would draw the same boots.
	original.finishArchive()
	original.expectOpenEnded(0)
	copied.Bucket.Objects, copied.ArchiveHarmed = original.Bucket.Objects, true
	copied.Bucket.Down = true
	for _, n := range copied.Nodes {
		n.Start()
	}
	copied.Run(10 * time.Second)
	copied.saveInEveryShard("after the copy")
	return copied
}

func (s *story) saveInEveryShard(event string) {
	for shard := range s.Map().Shards {
		s.client.Append(s.NameIn(record.ShardID(shard)), event).Must()
	}
}

func TestAFinalMarkerCountsOnlyInItsOwnEra(t *testing.T) {
	s := startCopyFromBeforeAFinish(t)
	snapshots := func() int {
		era := fmt.Sprintf("%016x", s.Map().Eras.Present())
		return len(slices.DeleteFunc(s.Bucket.Names(".snapshot"), func(name string) bool { return !strings.Contains(name, era) }))
	}
	s.Bucket.BucketFaults = sim.BucketFaults{Delay: 2 * time.Second}
	s.until(func() bool { return snapshots() > 0 })
	s.expect(snapshots() == 1, "the copy has uploaded %d snapshots at once", snapshots())
	s.expectOpenEnded(3)
}

func TestAnArchiveIsFinishedAfterAWholeRestartOnlyOnceItsNewEraHasTheMarkers(t *testing.T) {
	s := begin(t, neverArchiving())
	s.save("last")
	s.Run(2 * time.Second)
	s.finishArchive()
	first := s.Map().Eras.Present()
	s.crashEveryNode()
	s.Bucket.Delay = 2 * time.Second
	s.startAll()
	s.until(func() bool { return s.Map().Eras.Present() != first })
	s.expect(s.Map().Unmarked() > 0, "the archive is called finished, and a restore of the new era may end in a loss")
	s.until(func() bool { return s.Map().Unmarked() == 0 })
	s.expectList(s.expectOpenEnded(0), "last")
}

// The bucket is as it would be had the copy never started, so a restore gives the finished history, whole.
func TestACopyFromBeforeTheFinishCountsOnlyOnceItHasReachedTheBucket(t *testing.T) {
	s := startCopyFromBeforeAFinish(t)
	s.Bucket.Down = false
	_, contents := s.salvageArchive()
	s.expect(contents.OpenEnded == 0, "a restore would end %d shards in a loss", contents.OpenEnded)
	s.Run(30 * time.Second)
	s.expectOpenEnded(3)
}

func TestALateOrderToFinishOrResumeDoesNothing(t *testing.T) {
	s := begin(t, neverArchiving())
	s.Run(2 * time.Second)
	s.finishArchive()
	first := s.Map().Finish.ID
	s.startResuming()
	s.untilResumed()
	s.expectRefused(s.Leader(), &api.Admin{FinishArchive: new(uint64(0))}, "resumed since")
	s.finishArchive()
	s.expectRefused(s.Leader(), &api.Admin{ResumeWrites: &first}, "stopped again")
}

// CheckSalvage fails if a shard that ends in no loss lacks a committed event.
func TestNoFinalMarkerOutlivesAWriteThroughFaults(t *testing.T) {
	config := neverArchiving()
	config.Nodes = 4
	s := begin(t, config)
	s.Bucket.BucketFaults = sim.BucketFaults{Delay: 200 * time.Millisecond, Flaky: 0.1}
	s.Run(2 * time.Second)
	busy := func(done func() bool) {
		for end := s.Now() + 3*time.Minute; !done(); s.Run(s.Between(0, 100*time.Millisecond)) {
			s.expect(s.Now() < end, "it doesn't end: %q", s.StatusProblems())
			for shard := range record.ShardID(config.Shards) {
				s.client.Append(s.NameIn(shard), s.client.Unique())
			}
			if n := s.Nodes[int(s.Between(0, time.Second))%len(s.Nodes)]; s.Chance(0.03) {
				n.Stop()
				n.Start()
				s.Run(time.Second)
			} else if s.Chance(0.05) {
				s.Seal(0)
			}
			s.CheckSalvage()
		}
	}
	order := func(admin *api.Admin) {
		for _, n := range s.Nodes {
			s.client.Admin(n, admin)
		}
	}
	for range 3 {
		seen := s.Map().Finish.ID
		busy(func() bool {
			order(&api.Admin{FinishArchive: &seen})
			return s.Map().Unmarked() == 0
		})
		s.expectOpenEnded(0)
		stop := s.Map().Finish.ID
		busy(func() bool {
			order(&api.Admin{ResumeWrites: &stop})
			return s.Map().Finish.State == shardmap.Writing
		})
		s.Run(3 * time.Second)
		s.save(s.client.Unique())
		s.expectOpenEnded(config.Shards)
	}
}

func TestAFinishMendsThePacksThatWereDamagedSinceTheirUpload(t *testing.T) {
	for name, damage := range map[string]func(objects map[string][]byte, name string){
		"a byte has changed": func(objects map[string][]byte, name string) {
			objects[name] = slices.Clone(objects[name])
			objects[name][len(objects[name])/3] ^= 1
		},
		"it is missing": func(objects map[string][]byte, name string) { delete(objects, name) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, neverArchiving())
			var events []string
			for range 3 {
				events = append(events, s.saveMany(5)...)
				s.finishArchive()
				s.startResuming()
				s.untilResumed()
			}
			damage(s.Bucket.Objects, s.Bucket.Names(".pack")[1])
			s.finishArchive()
			s.expectList(s.expectOpenEnded(0), events...)
		})
	}
}

func TestAFinishBeginsAgainOnceACopyHasVoidedIt(t *testing.T) {
	s := begin(t, neverArchiving())
	s.save("last")
	s.finishArchive()
	first := s.Map().Finish.ID
	for _, n := range s.Nodes {
		n.Crash()
	}
	_, err := archive.New(s.Bucket, nil, nil).VoidMarkers(history.Place{Cluster: s.Map().Cluster, Shards: 3, Node: 1}, first)
	s.expect(err == nil, "voiding the markers: %v", err)
	era := s.Map().Eras.Present()
	s.startAll()
	s.until(func() bool {
		s.expect(s.Map().Finish.RefusesWrites(), "writes have resumed")
		return s.Map().Eras.Present() != era && s.Map().Unmarked() == 0
	})
	s.expectList(s.expectOpenEnded(0), "last")
}
