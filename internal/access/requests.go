package access

import (
	"github.com/harborline/tideline/api"
)

// Order fails unless r allows the parts of a session's request that are about the cluster
// or its tokens. Those about a shard have their rights in the table of package operation.
func (r *Rights) Order(q *api.Request) (err error) {
	if q.Admin != nil {
		err = r.Need(Admin, "")
	}
	if (q.Tokens != nil || q.TokenSerial != nil) && err == nil {
		err = r.needSomeAdmin() // The rest depends on the token: see Manage.
	}
	return err
}

// Call fails unless r allows a request to the public service. One that isn't
// listed, such as for the status or a backup, is for the cluster's admins.
func (r *Rights) Call(request any) error {
	// Of the names in a oneof all but one are empty, and for a shard all are.
	switch q := request.(type) {
	case *api.AppendRequest:
		return r.Need(Write, q.Stream)
	case *api.AppendManyRequest:
		return callEach(r, q.Appends)
	case *api.RenewManyRequest:
		return callEach(r, q.Leases)
	case *api.RegisterRequest:
		return r.Need(Write, q.Registration.GetService())
	case *api.UpdateRequest:
		return r.Need(Write, q.Registration.GetService())
	case *api.LeaseRequest:
		return r.Need(Write, q.Service)
	case *api.SaveCursorRequest:
		return r.Need(Write, q.Name)
	case *api.FenceRequest:
		return r.Need(Write, q.GetStream()+q.GetCursorName())
	case *api.ListFencesRequest:
		return r.Need(Read, q.Prefix)
	case *api.MarkRequest:
		return nil // It has only offsets, which every session learns from its routes and pings.
	case *api.LoadCursorRequest:
		return r.Need(Read, q.Name)
	case *api.ReadRequest:
		return r.Need(Read, q.GetStream())
	case *api.ReadLastRequest:
		return r.Need(Read, q.Stream)
	case *api.DiscoverRequest:
		return r.Need(Read, q.GetService()+q.GetPrefix())
	case *api.WatchRequest:
		return r.Need(Read, q.GetStream()+q.GetStreams()+q.GetService()+q.GetPrefix())
	}
	return r.Need(Admin, "")
}

func callEach[Request any](r *Rights, requests []Request) error {
	for _, request := range requests {
		if err := r.Call(request); err != nil {
			return err
		}
	}
	return nil
}
