package stories

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/lab/sim"
)

// flipBit damages an object for good.
func (s *story) flipBit(name string) {
	contents := slices.Clone(s.Bucket.Objects[name])
	contents[len(contents)/2] ^= 1
	s.ArchiveHarmed, s.Bucket.Objects[name] = true, contents
}

// takeAway removes the objects whose names contain a text.
func (s *story) takeAway(text string) (putBack func()) {
	taken := map[string][]byte{}
	for name, contents := range s.Bucket.Objects {
		if strings.Contains(name, text) {
			s.ArchiveHarmed, taken[name] = true, contents
			delete(s.Bucket.Objects, name)
		}
	}
	return func() {
		for name, contents := range taken {
			s.Bucket.Objects[name] = contents
		}
	}
}

func TestAPackThatIsDamagedBeforeItsEvictionIsUploadedAgain(t *testing.T) {
	s := begin(t, archiving(20*time.Second))
	events := s.archiveMany(2)
	s.flipBit(s.Bucket.Names(".pack")[0])
	s.untilEvicted()
	s.expectReached(coverage.ArchiveMended)
	s.ArchiveHarmed = false
	s.end(events...)
}

func TestABareMountPointTakesNoUploads(t *testing.T) {
	for name, meanwhile := range map[string]func(*story){"while the nodes run": func(*story) {}, "as they start": (*story).restartEach} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, archiving(time.Millisecond))
			events := s.archiveMany(2)
			s.untilEvicted()
			mount, evicted := s.takeAway(""), s.evicted()
			meanwhile(s)
			events = append(events, s.saveMany(20)...)
			s.Run(time.Minute)
			s.expect(len(s.Bucket.Objects) == 0 && s.evicted() == evicted, "it has %v, and %d more records are evicted", s.Bucket.Names(""), s.evicted()-evicted)
			s.untilSaid("mount the directory")

			mount()
			s.ArchiveHarmed = false
			s.until(func() bool { return s.evicted() > evicted })
			s.end(events...)
		})
	}
}

func TestNothingIsEvictedToADirectoryThatOnlySomeNodesSee(t *testing.T) {
	config := archiving(time.Millisecond)
	config.Nodes = 5
	s := begin(t, config)
	private := s.NewBucket()
	for _, home := range s.Map().Shards[0].Homes {
		s.NodeOf(home).Bucket = private
	}
	s.restartEach()
	s.ArchiveHarmed = true
	events := s.archiveMany(2)
	s.Run(time.Minute)
	s.expect(s.evicted() == 0, "the disks have given up %d records", s.evicted())
	s.untilSaid("has never seen")

	for _, n := range s.Nodes {
		n.ShareBucket()
	}
	s.untilEvicted()
	s.ArchiveHarmed = false
	s.end(events...)
}

func TestNothingIsEvictedToABucketThatGivesOnlyWholeObjects(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	s.Bucket.NoRanges = true
	var noise []byte
	for len(noise) < 500_000 {
		noise = binary.LittleEndian.AppendUint64(noise, s.Rand.Uint64())
	}
	s.client.Append("large", string(noise)).Must()
	s.archiveMany(2)
	s.Run(time.Minute)
	s.untilSaid("only whole objects")
	s.expect(slices.Equal(s.client.Read("large"), []string{string(noise)}), "the event can't be read")
}

func TestDamageToAnOnlyCopyShowsWithoutARead(t *testing.T) {
	config := archiving(time.Millisecond)
	config.Tuning.ScrubPeriod = 20 * time.Second
	s := begin(t, config)
	s.archiveMany(1)
	s.untilEvicted()
	name := s.Bucket.Names(".pack")[0]
	sound := s.Bucket.Objects[name]
	s.flipBit(name)
	s.untilSaid(name)
	s.archiveMany(2) // Its volume is merged with others.
	for range 10 {
		s.Run(time.Second)
		s.expect(slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return strings.Contains(fmt.Sprint(n.Status().Problems), name) }), "the damage is forgotten")
	}
	s.Bucket.Objects[name] = sound
	s.AwaitCleanStatus()
}

func TestAPackOfHundredsOfEpochsIsEvicted(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	s.Bucket.Down = true
	var events []string
	for range 300 {
		events = append(events, s.client.Unique())
		s.save(events[len(events)-1])
		epoch := s.Epoch(0)
		s.Seal(0)
		s.untilClosed(epoch)
	}
	s.Run(40 * time.Second)
	s.Bucket.Down = false
	s.untilAllArchived()
	end := s.archived()
	events = append(events, s.archiveMany(1)...)
	s.Run(time.Minute)
	s.expect(s.evicted() >= end, "the disks have given up %d of %d records", s.evicted(), end)
	s.end(events...)
}

func TestTheScrubMendsAPackThatTheDisksStillHave(t *testing.T) {
	config := archiving(0)
	config.Tuning.ScrubPeriod = 20 * time.Second
	s := begin(t, config)
	events := s.archiveMany(2)
	s.Run(5 * time.Second)
	s.flipBit(s.Bucket.Names(".pack")[0])
	s.Run(2 * config.Tuning.ScrubPeriod)
	s.expectList(s.expectOpenEnded(1), events...)
}
