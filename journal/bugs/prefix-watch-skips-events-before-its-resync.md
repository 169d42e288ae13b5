# A prefix watch skipped expired events, and got later ones before its resync

**Fixed.** A search for stubs counts only as far as the floor.

**How it showed.** An independent test of retention had a watch of two namespaces work through a backlog while the shorter retention passed it. It got 49 events that each followed a missed one.

**Cause.** `noteSearched` took all that the search had passed for clear, also above the floor. Those events expired later, and only the last of them left a stub.

**Cost.** A watch that is behind a floor searches again each time that it reaches the floor of its last search.

**Tests.** `TestAWatchThatRetentionOvertakesAgainIsToldBeforeAnyLaterEvent`.
