package api

// IsBefore reports whether the entry has a time, and that is before a Unix time in milliseconds.
func (e *Entry) IsBefore(unixMs int64) bool { return e.TimeMs != 0 && e.TimeMs < unixMs }
