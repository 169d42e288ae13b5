package test

import (
	"syscall"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

// expectFailing waits until so many of a group's streams have failed once, and wait for their retries.
func (c cluster) expectFailing(group string, streams int) {
	c.t.Helper()
	own := c.ownClient()
	eventually(c.t, "the failures are counted", func() bool {
		pending, err := own.Pending(deadline(c.t), group)
		check(c.t, err)
		failing := 0
		for _, s := range pending {
			if s.Attempts == 1 && s.LastError != "" {
				failing++
			}
		}
		return failing == streams
	})
}

func TestACommandThatFailsInADrainKeepsItsDelay(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "s", "task")
	const command = `echo '{"type": "begun"}'; sleep 2; echo 1h >$TIDELINE_RETRY_AFTER_FILE; exit 1`
	member := c.start("consume", "g", "--streams", "s", "--drain", "1h", "--", "sh", "-c", command)
	member.next("begun")
	member.signal(syscall.SIGTERM).finish(0)
	c.expectFailing("g", 1)
}

func TestTheDelayThatABatchAsksForHoldsForEachOfItsStreams(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for _, stream := range []string{"s1", "s2"} {
		check(t, errOf(c.ownClient().Append(deadline(t), stream, []byte("a"), []byte("b"))))
	}
	c.run("group", "create", "g", "--streams", "s")
	const command = `[ $(wc -l) = 1 ] && exit; echo 1h >$TIDELINE_RETRY_AFTER_FILE; exit 1`
	c.start("consume", "g", "--streams", "s", "--", "sh", "-c", command)
	c.expectFailing("g", 2)
}

func TestABatchThatAsksForADelayParksNoGoodEvent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Shards: 1})
	own := c.ownClient()
	check(t, errOf(own.Append(deadline(t), "s1", []byte("good"), []byte("bad"), []byte("good"))))
	c.run("group", "create", "g", "--streams", "s", "--park-after", "1")
	const command = `grep -q bad || exit 0; echo 1h >$TIDELINE_RETRY_AFTER_FILE; exit 1`
	c.start("consume", "g", "--streams", "s", "--", "sh", "-c", command)
	var parked uint64
	eventually(t, "the group is done", func() bool {
		status, err := own.GroupStatus(deadline(t), "g")
		check(t, err)
		parked = status.Lag.Parked
		return parked > 0 && status.Lag.Events == 0
	})
	if parked != 1 {
		t.Errorf("%d events are parked, and only one was bad", parked)
	}
}
