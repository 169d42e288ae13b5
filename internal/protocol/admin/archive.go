package admin

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// claimArchive takes an operator's attestation that no copy of the cluster needs the archive. See shardmap/eras.go.
func (a *Admin) claimArchive(s *session.Session, r *api.Request) {
	switch hold := a.host.Map.Eras.Hold(); hold {
	case 0:
		s.Send(&api.Response{Id: r.Id})
	case r.Admin.ClaimArchive:
		a.propose(s, shardmap.Command{ClaimArchive: hold})
		s.Fail(r, api.Code_RETRY, "the map does not have the claim yet")
	default:
		s.Fail(r, api.Code_CONFLICT, "the cluster has restarted, or found another copy's objects, since its status was read")
	}
}

// finishArchive stops the writes. The status tells when the archive has them all.
func (a *Admin) finishArchive(s *session.Session, r *api.Request) {
	switch m, seen := a.host.Map, *r.Admin.FinishArchive; {
	case m.ClusterVersion() < api.ClusterVersion4:
		s.Fail(r, api.Code_INVALID, "the archive can't be finished until the cluster's upgrade is: run `tideline upgrade finish`")
	case !m.HasArchive():
		s.Fail(r, api.Code_INVALID, "no node was started with --archive")
	case m.Finish.ID < seen:
		s.Fail(r, api.Code_RETRY, "this node does not have that version of the map")
	case m.Finish.State == shardmap.Stopping, m.Finish.State == shardmap.Stopped:
		s.Send(&api.Response{Id: r.Id, Revision: m.Finish.ID})
	case m.Finish.ID > seen:
		s.Fail(r, api.Code_CONFLICT, "writes have been stopped and resumed since the status was read")
	default:
		a.propose(s, shardmap.Command{Finish: &shardmap.FinishChange{After: seen}})
		s.Fail(r, api.Code_RETRY, "the map does not have the change yet")
	}
}

// resumeWrites undoes finishArchive. The status tells when writes are taken again.
func (a *Admin) resumeWrites(s *session.Session, r *api.Request) {
	switch finish, seen := a.host.Map.Finish, *r.Admin.ResumeWrites; {
	case finish.ID < seen:
		s.Fail(r, api.Code_RETRY, "this node does not have that version of the map")
	case finish.State == shardmap.Writing, finish.State == shardmap.Resuming:
		s.Send(&api.Response{Id: r.Id})
	case finish.ID > seen:
		s.Fail(r, api.Code_CONFLICT, "writes have been stopped again since the status was read")
	default:
		a.propose(s, shardmap.Command{Finish: &shardmap.FinishChange{After: seen, Resume: true}})
		s.Fail(r, api.Code_RETRY, "the map does not have the change yet")
	}
}
