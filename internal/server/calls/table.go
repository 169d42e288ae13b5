package calls

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
)

type service = api.TidelineServer

// All has a row for each rpc of api/tideline.proto.
//
// Of the names in a oneof all but one are empty, so their sum is that one. A whole shard has
// no name, and so needs the right to all of them.
var All = []*Call{
	unary("Append", "POST /v1/append", service.Append, writes((*api.AppendRequest).GetStream)),
	pipeline("AppendPipeline", each((*api.AppendManyRequest).GetAppends, writes((*api.AppendRequest).GetStream))),
	unary("Read", "GET /v1/read", service.Read, reads((*api.ReadRequest).GetStream)).large(),
	unary("ReadLast", "GET /v1/read-last", service.ReadLast, reads((*api.ReadLastRequest).GetStream)).large(),
	streaming("Watch", "GET /v1/watch", service.Watch, reads(func(r *api.WatchRequest) string {
		return r.GetStream() + r.GetStreams() + r.GetService() + r.GetPrefix()
	})),

	unary("Register", "POST /v1/register", service.Register, writes(serviceOf[*api.RegisterRequest])),
	unary("Renew", "POST /v1/renew", service.Renew, writes((*api.LeaseRequest).GetService)),
	unary("RenewMany", "POST /v1/renew-many", service.RenewMany, renewsMany),
	pipeline("RenewPipeline", renewsMany),
	unary("Update", "POST /v1/update", service.Update, writes(serviceOf[*api.UpdateRequest])),
	unary("Deregister", "POST /v1/deregister", service.Deregister, writes((*api.LeaseRequest).GetService)),
	unary("Discover", "GET /v1/discover", service.Discover, reads(func(r *api.DiscoverRequest) string {
		return r.GetService() + r.GetPrefix()
	})).large(),

	unary("SaveCursor", "POST /v1/save-cursor", service.SaveCursor, writes((*api.SaveCursorRequest).GetName)),
	unary("LoadCursor", "GET /v1/load-cursor", service.LoadCursor, reads((*api.LoadCursorRequest).GetName)),

	unary("RaiseFence", "POST /v1/raise-fence", service.RaiseFence, writes(guardedBy)),
	unary("RemoveFence", "POST /v1/remove-fence", service.RemoveFence, writes(guardedBy)),
	unary("ListFences", "GET /v1/fences", service.ListFences, reads((*api.ListFencesRequest).GetPrefix)),

	// A mark has only offsets, which every session learns from its routes and pings.
	unary("Mark", "GET /v1/mark", service.Mark, anyToken),
	unary("Status", "GET /v1/status", service.Status, admins),
	streaming("Backup", "", service.Backup, admins),
}

var renewsMany = each((*api.RenewManyRequest).GetLeases, writes((*api.LeaseRequest).GetService))

func serviceOf[R interface{ GetRegistration() *api.Registration }](r R) string {
	return r.GetRegistration().GetService()
}

func guardedBy(r *api.FenceRequest) string { return r.GetStream() + r.GetCursorName() }

func reads[R any](name func(R) string) rule[R]  { return needs(access.Read, name) }
func writes[R any](name func(R) string) rule[R] { return needs(access.Write, name) }
