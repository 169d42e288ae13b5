package feed

import (
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

func TestTheStalenessOfNoTimeIsUnknown(t *testing.T) {
	if got := StalenessNow(time.Time{}); got != Millis(client.UnknownStaleness) {
		t.Errorf("it is %d ms", got)
	}
}
