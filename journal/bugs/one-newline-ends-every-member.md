# One event with a newline ended every member of a group

**Fixed.** The member names the event once, and goes on with other streams. It gives the event back each second, neither acknowledged nor failed.

**How it showed.** An independent test of the fixes to consumers found it. One such event ended three members in turn, and 0 of 20 events of other streams were handled.

**Cause.** The refusal ended the member, and the stream passed to the next.

**Cost.** The stream waits until its member is run with `--json`, and shows only as lag. To fail the event would let `--park-after` pass one that no handler has seen. But only a failure frees the member's buffer, so four such streams with 256 KiB of backlog each can still hold up the others.

**Test.** `TestAnEventOfTwoLinesHoldsUpOnlyItsStream`.
