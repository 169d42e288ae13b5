# A new watch got a stream's deleted events, and no resync

**Fixed.** A shared page is used only while the log's start and floors are those at which it was read, and for a second at most.

**How it showed.** An independent test of watches resumed a watch 5 s after its stream's deletion, and after a trim. It got the removed payloads, where a read failed. It took two earlier watchers of the stream, and no fault.

**Cause.** Watchers that catch up together share pages. Nothing dropped those at a trim, a deletion or a rise of a floor, and a node on which some watch was always catching up kept them until 64 others had been read.

**Cost.** A herd reads a page again after each removal, and after a second. The age is for the purge of a trim, of which the hub is not told.

**Tests.** `TestANewWatchIsNotGivenRemovedEventsFromASharedPage`.
