# ReadLast gave a deletion as a stream's last event

**Found by** an independent test of the fixes to backups.

**How it showed.** With a stream of several pages that was deleted again and again, about one answer in 100 was a lone `STREAM_DELETED`.

**Cause.** After a trim between its pages, `ReadLast` reads on from its first page's end, which is below the new horizon. It dropped only appends below that horizon.

**Fix.** It drops every record below the horizon.

**Test.** `TestReadLastGivesNoDeletionThatFallsBetweenItsPages` failed before.

**Cost.** None.
