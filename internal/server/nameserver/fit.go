package nameserver

import (
	"iter"
	"math/rand/v2"
	"sort"

	"github.com/miekg/dns"
)

// shortestRecord is the size of an A record whose name is compressed.
const shortestRecord = 16

// fit puts as many of the records in the reply as leave it within room bytes, and reports whether that is all.
// They are shuffled, because most programs use only the first.
func fit(reply *dns.Msg, records iter.Seq[dns.RR], room int) (all bool) {
	var candidates []dns.RR
	for record := range records {
		if candidates = append(candidates, record); len(candidates) > room/shortestRecord {
			break
		}
	}
	tooMany := func(count int) bool {
		reply.Answer = candidates[:count]
		return reply.Len() > room
	}
	if all = !tooMany(len(candidates)); !all {
		count := sort.Search(len(candidates), func(i int) bool { return tooMany(i + 1) })
		reply.Answer = candidates[:count]
	}
	rand.Shuffle(len(reply.Answer), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return all
}
