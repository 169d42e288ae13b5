package web

import (
	"strconv"
	"testing"

	"github.com/harborline/tideline/api"
)

func TestTargetsWarnThatExpiryIsHeld(t *testing.T) {
	for _, held := range []bool{false, true} {
		listing := &api.DiscoverResponse{ExpiryHeld: held, Instances: []*api.Registration{{Endpoint: "web-1:80"}}}
		if got := targetsOf(listing)[0].Labels["__meta_tideline_expiry_held"]; got != strconv.FormatBool(held) {
			t.Errorf("with expiry_held %v, the label is %q", held, got)
		}
	}
}
