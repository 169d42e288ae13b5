package poller

// outsiderWays is how many clients an Outsider may count as.
const outsiderWays = 5

// An Outsider is a client whose connection the poller doesn't read, but whose requests reach the node, as
// by its gateway. Unless they were counted, a crowd of those would get a round for every few requests.
// Its zero value is ready for use, by one goroutine at a time.
//
// A client that sends everything to one node is seldom quiet, and would pass for one that waits for each
// answer. So it counts as if it had a connection for each of a few parts of the shards.
type Outsider struct{ countedIn [outsiderWays]uint64 }

// Count adds one of its messages to the load by which rounds are paced. The first request is for the given shard.
func (p *Poller) Count(o *Outsider, requests int, shard uint32) {
	l := load{frames: int64(requests)}
	l.countClient(&o.countedIn[shard%outsiderWays], p.pace.window.Load())
	p.pace.add(l)
}
