package fences

import (
	"fmt"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A shard commits each write at once.
type shard struct {
	*Machine
	next record.Offset
}

func (s *shard) write(tenant access.Tenant, name string, token uint64, remove bool) api.Code {
	change := &api.Write{Name: name, Fence: &api.Fence{Lock: "job", Token: token}, FenceChange: &api.FenceChange{Remove: remove}}
	w := machine.Write{Write: change, Tenant: tenant, Offset: s.next}
	code := s.Check(w)
	if code == api.Code_OK {
		parts := record.Parts{Kind: record.FenceChanged, Name: name, Origin: record.Origin{Producer: 1, Tenant: tenant}, Fields: s.Take(w)}
		s.Apply(record.Entry{Offset: s.next, Record: parts.Encode()})
	}
	s.next++
	return code
}

func TestATenantThatHasUsedItsShareCanStillRaiseItsFencesAndLeavesRoomForOthers(t *testing.T) {
	const greedy, other = 1, 2
	s, taken := &shard{Machine: New()}, 0
	for s.write(greedy, fmt.Sprintf("%06d", taken), 1<<62, false) == api.Code_OK {
		taken++
	}
	data := s.Capture()()
	if want := api.MaxShardFenceBytes / 2 / (api.FenceBytes + 9); taken != want || len(data) > s.used.Total() {
		t.Fatalf("%d fences fit, want %d; they are charged %d bytes, and take %d", taken, want, s.used.Total(), len(data))
	}

	s.Machine = New() // A checkpoint keeps who is charged for what.
	restore, err := s.Decode(data)
	if err != nil {
		t.Fatal(err)
	}
	restore()
	for i, step := range []struct {
		tenant access.Tenant
		name   string
		token  uint64
		remove bool
		want   api.Code
	}{
		{greedy, "latest", 1, false, api.Code_STATE_FULL},
		{greedy, "000000", 1, false, api.Code_FENCED},
		{greedy, "000000", 1 << 63, false, api.Code_OK},
		{greedy, "000000", 1 << 62, true, api.Code_FENCED},
		{greedy, "000000", 1 << 63, true, api.Code_OK},
		{greedy, "latest", 1, false, api.Code_OK},
		{other, "theirs", 1, false, api.Code_OK},
	} {
		if got := s.write(step.tenant, step.name, step.token, step.remove); got != step.want {
			t.Errorf("step %d got %v, want %v", i, got, step.want)
		}
	}
}
