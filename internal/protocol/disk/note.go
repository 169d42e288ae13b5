package disk

// A Note says how far the disk has synced, and is kept in the machine's memory, where no copy of
// the disk includes it. It outlives a crash of the process, and nothing else. The next boot takes it
// over only if the disk has all that it lists, and otherwise begins an empty one.
//
// Damage or a failed write voids it for the rest of the boot: it is then empty, whatever is noted.
// Each call takes effect before it returns.
type Note interface {
	// NoteBoot adds the boot that is running.
	NoteBoot(boot uint64)
	// HasAllOf reports whether the disk is proved to have all that a noted boot has synced, less what
	// was dropped on purpose. The note may forget a boot after many restarts.
	HasAllOf(boot uint64) bool
	// NoteTerm replaces the term that NotedTerm returns, which is 0 at first. See epochstore/proof.go.
	NoteTerm(term uint64)
	NotedTerm() uint64
}
