package stories

import (
	"testing"
	"time"
)

func TestAnArchiveWithoutItsFirstPackLacksHeads(t *testing.T) {
	config := archiving(0)
	config.Retention = 2 * time.Second
	s := begin(t, config)
	s.archiveMany(2)
	s.Run(15 * time.Second)
	s.expectRestored(orders, "")
	packs := s.Bucket.Names(".pack")
	s.expect(len(packs) > 0, "the bucket has no pack")
	for _, name := range packs {
		putBack := s.takeAway(name)
		_, refused := s.restoredFrom(s.Bucket.Objects, orders)
		putBack()
		s.expect(refused, "without %s, the backup passes for complete", name)
	}
}

func TestAnArchiveStaysCompleteWhileTheClusterForgetsHeads(t *testing.T) {
	config := archiving(0)
	config.Retention, config.Tuning.Remember = 2*time.Second, 100*time.Millisecond
	s := begin(t, config)
	s.archiveMany(1)
	first := s.Bucket.Names(".pack")[0]
	s.Bucket.Delay = 200 * time.Millisecond // The base rises while a snapshot is saved.
	for i := range 1500 {
		if s.Run(20 * time.Millisecond); i%10 == 0 {
			s.save("event")
		}
		_, refused := s.restoredFrom(s.Bucket.Objects, orders)
		s.expect(!refused, "the sound archive is refused")
	}
	s.expect(s.Bucket.Objects[first] == nil && s.Map().Shards[0].Base() > 0, "no heads were forgotten")
}
