package watch

// An allowance is the credit of one subscription, or of all those in a Bundle.
type allowance struct {
	// left is how many bytes may still be sent. One entry may overdraw it.
	left int
	// reading is what the reads under way may bring. Without it, every shard of a bundle would read
	// a page on the same credit, and most of them would be thrown away.
	reading int
	// starved has those that are behind and wait for credit, the longest waiting first.
	starved []*Subscription
}

func (a *allowance) spare() int { return a.left - a.reading }

// feed queues about as many of the starved as there is credit for. Each calls it again when it has been served.
func (w *Watches) feed(a *allowance) {
	for spare := a.spare(); spare > 0 && len(a.starved) > 0; {
		s := a.starved[0]
		if a.starved[0], a.starved = nil, a.starved[1:]; !s.over() {
			w.enqueue(s)
			spare -= minPageBytes
		}
	}
}

// Credit lets the subscription send more.
func (s *Subscription) Credit(bytes int) {
	s.credit.left += bytes
	s.hub.watches.feed(s.credit)
}
