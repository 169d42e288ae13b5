# A watch since the first moment of year 1 started now

**Fixed.** `ParseTime` gives `Oldest` for that moment.

**Found by** an independent test of `since` and `until`.

**How it showed.** A watch with `since=0001-01-01T00:00:00Z`, which is the least time in Go, Python and .NET, skipped every stored event in silence. A read until then gave all of them. The commands refused it as empty.

**Cause.** That is Go's zero time, which the options take for no time at all.

**Cost.** None. In Go, a `Since` that is the zero time still means that none is given.

**Test.** `TestTheFirstMomentOfYearOneIsATimeLikeAnyOther`.
