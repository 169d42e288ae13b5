# After a resync, a prefix watch skipped trimmed events in silence

**Fixed.** A resync covers only the trims that are being purged.

**How it showed.** An independent test of retention gave the lead, and a story showed it. After a resync for another stream, a watch got the first event of a trimmed stream, missed the second at the purge, and went on without a word.

**Cause.** The resync excused every trim that had been applied, though a watch of a prefix gets a trim's events until the purge.

**Cost.** A watch that stays behind gets a resync for each batch of trims that overtakes it. If a peer has purged by a newer map than the node has, it gets two in one place, and the second covers every trim until the next event.

**Tests.** `TestAResyncDoesNotCoverATrimThatIsPurgedLater`.
