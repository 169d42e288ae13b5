package scenario

// removeEvents trims or deletes a stream, at what this user last knew of it.
func (u *user) removeEvents() {
	switch stream := pick(u.s.Rand, streams...); u.s.Rand.IntN(4) {
	case 0:
		u.Delete(stream, nil)
	case 1:
		u.Delete(stream, new(u.streamNext[stream]))
		u.streamNext[stream] = 0
	default:
		u.Trim(stream, u.s.Rand.Uint64N(u.streamNext[stream]+1))
	}
}

func (u *user) listStreams() {
	s := u.s
	u.ListStreams(s.anyShard(), pick(s.Rand, "", "", "p"), pick(s.Rand, "", "", pick(s.Rand, streams...)), pick[uint32](s.Rand, 1, 2, 10))
}
