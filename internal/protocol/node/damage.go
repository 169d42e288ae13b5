package node

// clearMendedDamage lets the disk forget its damage once it again has all that this
// node has ever acknowledged, or the map has made that needless. Until then, a later
// boot that was vouched for would take what the disk lacks as never written.
func (n *Node) clearMendedDamage() {
	// The disk may find more at any time, so this is read before the rest.
	finding := n.host.Disk.Damage()
	if finding == 0 || n.clearingDamage {
		return
	}
	// The restart check makes up for lost votes, and catching up for lost entries.
	storeMended := n.store.Problem() == "" && n.store.CaughtUp() && n.store.Synced()
	if !storeMended || !n.log.HoldsItsOpenEpochs() {
		return
	}
	if n.log.History.LacksOnlyRefills() {
		n.clearingDamage = true
		n.host.Disk.ClearDamage(finding, func() { n.clearingDamage = false })
	}
}
