package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// After a deletion, a trim or a change of namespaces, a count is too high until the disk has been measured again.
func TestAQuotaTrimsNothingForBytesThatHaveLeftItsNamespace(t *testing.T) {
	const kept, most = quotaEvents / 4, quotaEvents * 6 / 10
	trimming := &api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes, WhenFull: api.WhenFull_TRIM, Confirm: true}
	for name, play := range map[string]func(*story){
		"a deletion before the quota": func(s *story) {
			s.appendKilobytes("busy/big", 2*quotaEvents)
			s.client.Delete("busy/big", nil).Must()
			s.SetNamespace(trimming)
		},
		"a nested namespace before the quota": func(s *story) {
			s.appendKilobytes("busy/big", 2*quotaEvents)
			s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/big"})
			s.SetNamespace(trimming)
		},
		"a trim that makes room": func(s *story) {
			s.SetNamespace(trimming)
			s.appendKilobytes("busy/big", most)
			s.client.Trim("busy/big", kept+most).Must()
			s.appendKilobytes("busy/big", most)
		},
		"a deletion long before a failover": func(s *story) {
			s.SetNamespace(trimming)
			s.appendKilobytes("busy/big", most)
			s.client.Delete("busy/big", nil).Must()
			s.Run(time.Minute)
			s.appendKilobytes("busy/big", most)
			s.Writer(0).Crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/"})
			s.appendKilobytes("busy/kept", kept)
			s.setReadTime(800 * time.Millisecond)
			play(s)
			s.Run(10 * time.Second)
			s.setReadTime(0)
			left := len(s.client.Read("busy/kept"))
			s.expect(left == kept, "%d of the %d oldest events are left, though the namespace was never over its quota", left, kept)
		})
	}
}

func TestAQuotaTrimsWhileStreamsAreDeletedAllTheTime(t *testing.T) {
	s := begin(t, sim.Config{Shards: 4})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes, WhenFull: api.WhenFull_TRIM, Confirm: true})
	s.setReadTime(100 * time.Millisecond)
	s.Every(20*time.Millisecond, func() { s.client.Delete("busy/"+s.client.Unique(), nil) })
	for range 2 {
		s.appendKilobytes("busy/big", 2*quotaEvents)
		s.Run(5 * time.Second)
		left := len(s.client.Read("busy/big"))
		s.expect(left <= quotaEvents*105/100 && left >= quotaEvents*3/4, "%d events are left", left)
	}
}

func (s *story) appendKilobytes(stream string, count int) {
	s.t.Helper()
	ops := make([]*sim.Op, count)
	for i := range ops {
		ops[i] = s.appendKilobyte(stream)
	}
	for _, op := range ops {
		op.Must()
	}
}

func (s *story) setReadTime(each time.Duration) {
	for _, n := range s.Nodes {
		n.ReadTime = each
	}
}
