package access

import (
	"github.com/harborline/tideline/api"
)

// Order fails unless r allows the parts of a session's request that are about the cluster
// or its tokens. Those about a shard have their rights in the table of package operation.
func (r *Rights) Order(q *api.Request) (err error) {
	switch { // A node serves the first of these that is set, and nothing else.
	case q.Admin == nil:
	case q.Admin.Status:
		err = r.NeedMonitor()
	case q.Admin.ListNamespaces != nil:
		err = r.SeeNamespaces(*q.Admin.ListNamespaces)
	default:
		err = r.Need(Admin, "")
	}
	if (q.Tokens != nil || q.TokenSerial != nil) && err == nil {
		err = r.needSomeAdmin() // The rest depends on the token: see Manage.
	}
	return err
}
