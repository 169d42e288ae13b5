# A paused member revived a deleted group

**Fixed.** A batch has its group's generation. The packages send that when they join again, and are refused if it has ended.

**How it showed.** An independent test of the clients found it. A member woke after its group had been deleted, made it anew, and handled every retained event again.

**Cause.** Joining again was the same request as joining first.

**Cost.** One more field in a batch.

**Test.** The Python package's `test_a_member_that_joins_again_does_not_revive_a_deleted_group`.
