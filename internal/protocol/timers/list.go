package timers

import "github.com/harborline/tideline/api"

// CheckList says what is wrong with a request to list timers.
func CheckList(r *api.Request) error {
	return new(api.ListTimersRequest).UnmarshalVT(r.Lookup.Command.Args)
}

// Lookup answers api.OpListTimers. A page has its share of api.TimerPageBytes, by its share of api.MaxListedTimers.
func (m *Machine) Lookup(l *api.Lookup, answer *api.Response) {
	const leastPageBytes = 16 << 10
	var list api.ListTimersRequest
	if err := list.UnmarshalVT(l.Command.Args); err != nil {
		panic(err) // CheckList has decoded it.
	}
	prefix := l.Filter.GetName()
	if _, one := list.Source.(*api.ListTimersRequest_Stream); one {
		prefix = api.TimerKey(prefix, "")
	}
	limit := int(min(max(list.Limit, 1), api.MaxListedTimers))
	bytesLeft := max(leastPageBytes, limit*api.TimerPageBytes/api.MaxListedTimers)
	page, last := new(api.ListTimersResponse), ""
	for e := range m.under(prefix, list.After+"\x01") {
		if len(page.Timers) == limit || bytesLeft <= 0 {
			page.Next = last
			break
		}
		t := e.decode()
		page.Timers = append(page.Timers, &api.Timer{
			Stream: t.Stream, Id: t.ID, AtMs: t.AtMs, Data: []byte(t.Data), Headers: api.DecodeHeaders([]byte(t.Headers)),
			Revision: t.revision, Unsure: t.doubts != 0 || m.Shard.IsUnsure(t.revision),
		})
		last = e.key()
		bytesLeft -= len(e)
	}
	answer.Result, _ = page.MarshalVT() // It can't fail.
}
