package node

// unixSeconds returns the time of day that events get. It is never 0.
func (n *Node) unixSeconds() int64 {
	return max(1, (n.timeOfDay.bounded+n.host.Now().Milliseconds())/1000)
}

// redateWord keeps the time of an operator's word current. A leap may rest on it long after it was given.
func (n *Node) redateWord() {
	if n.host.VouchedAt != 0 {
		n.host.VouchedAt = n.unixSeconds()
	}
}

// doubtCopy has a directory that was copied say so in its answers to seals, until every epoch from before the copy has ended.
func (n *Node) doubtCopy() {
	switch {
	case n.settleCopy == nil:
	case n.store.CaughtUp() && n.store.Synced() && n.log.HoldsItsOpenEpochs():
		n.host.Background(n.settleCopy, func() {})
		n.host.CopiedAt, n.settleCopy = 0, nil
	default:
		n.host.CopiedAt = n.unixSeconds()
	}
}
