package check

import "github.com/harborline/tideline/api"

// OverLimit checks that an append which was turned away for a limit is in a namespace that has had such a limit.
func (c *Checker) OverLimit(call *Call, limit api.Response_Limit) {
	if limit == api.Response_STOPPED {
		return // Only stories stop the writes, and they check this themselves.
	}
	for _, table := range c.history.tables {
		if n := table[table.Of(call.write.Name)]; limit == api.Response_QUOTA && n.Quota > 0 && !n.Trims() || limit == api.Response_RATE && n.Rate > 0 {
			return
		}
	}
	call.failf("N2", "an append to %q was refused for a %v, which its namespace has never had", call.write.Name, limit)
}
