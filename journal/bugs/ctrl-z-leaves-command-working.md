# A stopped member's COMMAND worked on after its lease

**Fixed.** The supervisor is told when the member's lease ends, and kills COMMAND and its children then.

**How it showed.** An independent test of the fixes to consumers found it. After Ctrl-Z, COMMAND applied old events over those of the stream's next member.

**Cause.** COMMAND had left the job, so that Ctrl-C would not reach it, and only the stopped process watched the lease.

**Cost.** A batch that is stopped for a TTL comes again. Unlike a lock's command it gets no fuses, and keeps its priority.

**Test.** `TestAStoppedMembersCommandEndsWithItsLease`.
