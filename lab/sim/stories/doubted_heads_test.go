package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

func TestNoConditionHoldsByAHeadThatALossMayHavePutBack(t *testing.T) {
	eachLoss(t, sim.Config{}, func(s *story, lose func(func())) {
		stale := s.client.Append(orders, "placed").Must().Response.Offset + 1
		s.Run(time.Second)
		lose(func() {
			s.client.AppendIf(orders, stale, "paid").Must()
			s.client.AppendIf("created", 0, "first").Must()
		})
		s.expectError(s.client.AppendIf(orders, stale, "cancelled"), clientcore.ErrRefused, clientcore.ErrLost)
		s.expectError(s.client.Delete(orders, &stale), clientcore.ErrRefused, clientcore.ErrLost)
		s.expectError(s.client.AppendIf("created", 0, "first again"), clientcore.ErrRefused, clientcore.ErrLost)

		mended := s.client.Append("created", "mended").Must().Response.Offset + 1
		s.client.AppendIf("created", mended, "next").Must()
		s.confirmRecovery()
		s.client.AppendIf(orders, stale, "cancelled").Must()
		s.client.AppendIf("new", 0, "first").Must()
	})
}
