package overview

import (
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

func TestStatusNeverAdvisesGivingUpADiskThatIsRunning(t *testing.T) {
	for name, leaveOut := range map[string]func(*client.Status){
		"it waits to move": func(s *client.Status) { s.Nodes[4] = &api.NodeStatus{Address: "f", Cluster: 7, MovedFrom: "e"} },
		"it is in another history": func(s *client.Status) {
			s.Nodes, s.Silent = s.Nodes[:4], map[string]error{"e": clientcore.ErrOtherHistory}
		},
	} {
		for _, leader := range []string{"a", ""} {
			s := fiveInThreeZones()
			for _, n := range s.Nodes {
				n.Leader, n.VouchableWait = leader, []string{"e"}
			}
			leaveOut(&s)
			said := strings.Join(Summarize(s).Problems, "; ")
			for words, want := range map[string]bool{"keep that disk": true, "empty disk": false, "node remove": false, "vouch": false} {
				if strings.Contains(said, words) != want {
					t.Errorf("%s: status says %q, but %q in it should be %v", name, said, words, want)
				}
			}
		}
	}
}
