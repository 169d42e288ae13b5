# After a resync, a prefix watch got a stream with a silent hole

**How it showed.** An independent test of the core found it, with no fault. Of two events that were trimmed together, a watch got the first after its resync, and missed the second without another.

**Cause.** [A resync covers the trims that the map lets the disks purge](resync-covers-a-later-purge.md). A disk gives their events until it really has.

**Fix.** A subscription leaves out the events that its last resync has covered. At first that included trims which were not yet due, after two resyncs in one place. The simulator, seed 2496, caught that. Such a second resync now excuses them only until the next event.

**Test.** `TestAWatchGetsNoEventThatItsResyncHasCovered`.
