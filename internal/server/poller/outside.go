package poller

// An Outsider is a client whose connection the poller doesn't read, but whose requests reach the node, as
// by its gateway. Unless they were counted, a crowd of those would get a round for every few requests.
// Its zero value is ready for use, by one goroutine at a time.
type Outsider struct{ countedIn uint64 }

// Count adds the requests of one of its messages to the load by which rounds are paced.
func (p *Poller) Count(o *Outsider, requests int) {
	l := load{frames: int64(requests)}
	l.countClient(&o.countedIn, p.pace.window.Load())
	p.pace.add(l)
}
