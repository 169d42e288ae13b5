package access

import (
	"github.com/harborline/tideline/api"
)

// Request fails unless r allows a session's request. It looks at every field
// that is set, so it doesn't matter which of several the node would act on.
func (r *Rights) Request(q *api.Request) (err error) {
	if q.Write != nil {
		err = r.Need(Write, q.Write.Name)
	}
	if q.Offer != nil && err == nil {
		err = r.Need(Write, q.Offer.Name)
	}
	if q.Renew != nil && err == nil {
		err = r.Need(Write, q.Renew.Service)
	}
	if q.Lookup != nil && err == nil {
		err = r.Need(Read, reach(q.Lookup.Filter))
	}
	if q.Scan != nil && err == nil {
		err = r.Need(Read, reach(q.Scan.Filter))
	}
	if q.Subscribe != nil && err == nil {
		err = r.Need(Read, reach(q.Subscribe.Filter))
	}
	if q.Admin != nil && err == nil {
		err = r.Need(Admin, "")
	}
	if (q.Tokens != nil || q.TokenSerial != nil) && err == nil {
		err = r.needSomeAdmin() // The rest depends on the token: see Manage.
	}
	return err
}

// reach returns a prefix of every name that a filter can match.
func reach(f *api.Filter) string {
	switch f.GetKind() {
	case api.Filter_STREAM, api.Filter_SERVICE, api.Filter_PREFIX, api.Filter_CURSOR, api.Filter_FENCES:
		return f.Name
	}
	return ""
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
		return r.Need(Read, q.GetStream()+q.GetService()+q.GetPrefix())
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
