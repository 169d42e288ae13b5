package stories

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/salvage"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/lab/sim"
)

// The simulator is deterministic, so a second cluster that plays the same seed is an exact copy, on a network of its own.
// Here it goes on without a restart, as a copy of the machines' memory would.
func TestACopyOfAClusterDeletesNothingFromTheOriginalsArchive(t *testing.T) {
	config := archiving(time.Millisecond)
	config.Seed = *seed
	original, drill := newStory(t, config), newStory(t, config)
	drill.archiveMany(2)
	events := append(original.archiveMany(2), original.archiveMany(2)...)
	original.untilEvicted()
	needed := original.Bucket.Names(".pack")

	drill.Bucket.Objects, drill.ArchiveHarmed = original.Bucket.Objects, true
	for range 20 {
		drill.save("only a drill")
		drill.Run(time.Second)
	}
	for _, name := range needed {
		original.expect(original.Bucket.Objects[name] != nil, "the copy has deleted %s, and the original's disks have given up all below %d", name, original.evicted())
	}
	original.end(events...)
}

// A fork is a cluster and a copy of its disks, which is stopped. They share a bucket, and only that has their events.
type fork struct {
	original, drill *story
	events          []string
}

func newFork(t *testing.T) fork { return newForkOf(t, archiving(time.Millisecond)) }

func newForkOf(t *testing.T, config sim.Config) (f fork) {
	t.Parallel()
	config.Seed, config.Tuning.Remember = *seed, withoutHeads.Remember
	f.original, f.drill = newStory(t, config), newStory(t, config)
	for _, s := range []*story{f.original, f.drill} {
		f.events = s.archiveMany(2)
		s.untilEvicted()
	}
	f.drill.crashEveryNode()
	f.drill.Rand.Uint64() // Otherwise the two would draw the same boots.
	f.drill.Bucket.Objects, f.drill.ArchiveHarmed = f.original.Bucket.Objects, true
	return f
}

func (s *story) crashEveryNode() {
	for _, n := range s.Nodes {
		n.Crash()
	}
}

func (s *story) startEveryNode() {
	for _, n := range s.Nodes {
		n.Start()
	}
	s.Settle()
}

// rehearse archives events that the original never had, at the offsets that follow the fork.
func (s *story) rehearse() (events []string) {
	for range 3 {
		for range 10 {
			events = append(events, "drill "+s.client.Unique())
			s.save(events[len(events)-1])
		}
		s.Run(2 * time.Second)
	}
	return events
}

func (s *story) expectHold(cause string) {
	s.t.Helper()
	s.until(func() bool {
		advice := fmt.Sprint(s.Writer(0).Status().Advice)
		return strings.Contains(advice, cause) && strings.Contains(advice, "tideline archive claim")
	})
}

func (s *story) claimArchive() {
	answer := s.repeat(s.Writer(0), &api.Admin{ClaimArchive: s.Writer(0).Status().Archive.Hold})
	s.expect(answer.Code == api.Code_OK, "a claim gave %v", answer)
	s.Run(5 * time.Second)
}

func TestNothingThatACopyDoesHarmsTheOriginalsArchive(t *testing.T) {
	starts := map[string]func(*story){
		"as it is": (*story).startEveryNode,
		"at new addresses": func(s *story) {
			s.client = s.NewClientOf(s.move(s.Nodes...)...)
			s.Settle()
		},
		"through recover": func(s *story) {
			s.Nodes[0].Start()
			s.rebuildFrom(s.Nodes[0])
			s.confirmRecovery()
		},
	}
	for how, start := range starts {
		for _, meanwhile := range []string{"runs", "is stopped"} {
			t.Run(how+", while the original "+meanwhile, func(t *testing.T) {
				f := newFork(t)
				s, drill := f.original, f.drill
				if meanwhile == "runs" {
					f.events = append(f.events, s.archiveMany(2)...)
				} else {
					s.crashEveryNode()
				}
				needed := map[string][]byte{}
				for _, name := range s.Bucket.Names("") {
					needed[name] = s.Bucket.Objects[name]
				}

				start(drill)
				drill.rehearse()
				drill.client.Trim(orders, 8).Must()
				drill.Run(5 * time.Second)
				drill.expectReached(coverage.ArchivePurged)
				drill.SetNamespace(&api.SetNamespaceRequest{Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
				drill.until(func() bool { return len(drill.Map().Shards[0].Archive.Volumes) == 0 })
				drill.Run(2 * time.Second)
				drill.expectHold("may be a copy")
				for name, contents := range needed {
					kept, found := s.Bucket.Objects[name]
					s.expect(found && bytes.Equal(kept, contents), "the copy has deleted or overwritten %s", name)
				}

				s.startEveryNode()
				f.events = append(f.events, s.archiveMany(2)...)
				s.expectHold("another copy")
				era := fmt.Sprintf("-%016x-", drill.Map().Eras.Present())
				hasCopy := func() bool { return strings.Contains(fmt.Sprint(s.Bucket.Names(".snapshot")), era) }
				s.expect(hasCopy(), "the original has deleted the copy's objects unasked")
				s.claimArchive()
				s.expect(hasCopy(), "a claim has deleted the copy's objects")
				s.discardOthers()
				s.expect(!hasCopy(), "the copy's objects have outlived their discard")
				restored, _ := s.salvageArchive()
				s.expectList(restored, f.events...)
				s.end(f.events...)
			})
		}
	}
}

// The copy may be the one that counts, as when a cluster moves by snapshots and the old one is then emptied.
func TestAnOriginalThatHasFoundACopyDeletesNothingThatTheyShare(t *testing.T) {
	f := newFork(t)
	f.drill.startEveryNode()
	events := append(f.events, f.drill.rehearse()...)
	f.original.client.Delete(orders, nil).Must()
	f.original.Run(10 * time.Second)
	f.original.expectReached(coverage.ArchivePurged)
	f.drill.end(events...)
}

func TestMendingTakesNoPackOfACopy(t *testing.T) {
	f := newFork(t)
	s, shared := f.original, f.original.Bucket.Names(".pack")
	f.drill.startEveryNode()
	f.drill.client.Delete(orders, nil).Must()
	f.drill.Run(5 * time.Second)
	s.crashEveryNode()
	s.startEveryNode()
	s.archiveMany(6) // Its changes' numbers pass the copy's.
	s.ArchiveHarmed = true
	for _, name := range s.Bucket.Names(".index") {
		delete(s.Bucket.Objects, name)
	}
	s.restartEach() // The simulator's mirrors don't outlive that.
	s.Run(20 * time.Second)
	s.expectReached(coverage.ArchiveMended)
	read := s.client.Read(orders)
	s.expect(slices.Equal(read[:len(f.events)], f.events), "the events of %v have become %v", shared, read)
}

func TestARestoreAsksWhichCopyIsWanted(t *testing.T) {
	for _, meanwhile := range []string{"ran on and was lost", "ran on and found the copy", "restarted"} {
		t.Run("the original "+meanwhile, func(t *testing.T) {
			f := newFork(t)
			s, events := f.original, slices.Clone(f.events)
			if meanwhile == "restarted" {
				s.crashEveryNode()
				s.startEveryNode()
			}
			if meanwhile != "ran on and found the copy" {
				events = append(events, s.archiveMany(2)...)
			}
			f.drill.startEveryNode()
			rehearsed := append(f.events, f.drill.rehearse()...)
			if meanwhile == "ran on and found the copy" {
				s.Run(5 * time.Second)
			}
			_, err := salvage.FromArchive(archive.New(s.Bucket, nil, nil), s.Map().Cluster, 1, 0)
			for of, want := range map[*story][]string{s: events, f.drill: rehearsed} {
				era := of.Map().Eras.Present()
				s.expect(strings.Contains(fmt.Sprint(err), fmt.Sprintf("%016x", era)), "a restore that names no era gave %v", err)
				restored, contents := s.salvageEra(era)
				s.expect(slices.Equal(restored, want) && contents.Losses == 0, "a restore would have %v, and %d losses", restored, contents.Losses)
			}
		})
	}
}

func TestOnlyARestartOfTheWholeClusterHoldsTheArchive(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	s.client.Append("first", secret).Must()
	s.client.Append("second", otherSecret).Must()
	events := s.archiveMany(2)
	s.restartEach()
	s.client.Delete("first", nil).Must()
	s.until(func() bool { return !s.bucketHas(secret) })

	s.crashEveryNode()
	s.startEveryNode()
	s.client.Append("third", public).Must()
	events = append(events, s.archiveMany(2)...)
	s.client.Delete("second", nil).Must()
	s.client.Delete("third", nil).Must()
	s.until(func() bool { return !s.bucketHas(public) })
	s.expectHold("may be a copy")
	restored, _ := s.salvageArchive()
	s.expectList(restored, events...)

	late := &api.Admin{ClaimArchive: s.Map().Eras.Hold()}
	s.crashEveryNode()
	s.startEveryNode()
	events = append(events, s.archiveMany(1)...)
	s.expect(s.repeat(s.Writer(0), late).Code == api.Code_CONFLICT, "a claim from before a restart was taken")
	s.expect(s.bucketHas(otherSecret), "a pack that a copy may need has been deleted")
	s.claimArchive()
	s.expect(!s.bucketHas(otherSecret) && len(s.Writer(0).Status().Advice) == 0, "the archive is still held")
	s.end(events...)
}

func TestUploadsGoOnIfAKeeperOfTheEraNeverRestarts(t *testing.T) {
	config := archiving(0)
	config.Nodes = 7
	s := begin(t, config)
	s.archiveMany(1)
	idle := s.Others(append(s.Voters(), s.Replicas(0)...)...)[0]
	s.crashEveryNode()
	for _, n := range s.Others(idle) {
		n.Start()
	}
	s.Run(5 * time.Second)
	s.archiveMany(1)
}
