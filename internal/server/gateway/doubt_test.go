package gateway

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

func TestAPutNamesALossOnlyIfItWasRefused(t *testing.T) {
	for outcome, want := range map[error]codes.Code{client.ErrRefused: codes.DataLoss, client.ErrOutcomeUnknown: codes.Unknown} {
		_, err := namingALoss(client.Ack{}, &clientcore.Error{Outcome: outcome, Cause: client.ErrLost})
		if got := status.Code(toStatus(err)); got != want {
			t.Errorf("%v gave %v, want %v", outcome, got, want)
		}
	}
}
