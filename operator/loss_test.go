package operator_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/operator"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestNoLossIsAcceptedByAClockThatMostNodesContradict(t *testing.T) {
	const now = 1_800_000_000
	for _, c := range []struct {
		clocks  []int64
		refused bool
	}{
		{[]int64{now + 60, now + 60, now}, true},
		{[]int64{now - 60, now - 86400, now}, true},
		{[]int64{now + 1<<40, 0, 0}, true},
		{[]int64{now + 30, now + 30, now + 30}, false},
		{[]int64{now + 86400, now - 86400, now}, false},
		{[]int64{now + 86400, now}, false},
		{[]int64{0, 0, 0}, false},
	} {
		var s client.Status
		for _, clock := range c.clocks {
			s.Nodes = append(s.Nodes, &api.NodeStatus{UnixSeconds: clock})
		}
		if why := operator.ClockRefusal(s, time.Unix(now, 0)); (why != "") != c.refused {
			t.Errorf("with clocks of %v, the refusal is %q", c.clocks, why)
		}
	}
}

func TestAcceptLossChecksItsClockAgainstTheNodes(t *testing.T) {
	c, err := client.New(client.Config{Addrs: clustertest.Start(t, localcluster.Config{Shards: 1}).Addrs(), Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	op := operator.New(c)
	for shift, want := range map[time.Duration]error{-time.Hour: client.ErrInvalid, 0: nil, time.Hour: client.ErrInvalid} {
		op.ShiftClock(shift)
		if err := op.AcceptLoss(t.Context(), nil, operator.LossOptions{}); !errors.Is(err, want) {
			t.Errorf("with a clock that is off by %v: got %v, want %v", shift, err, want)
		}
	}
}
