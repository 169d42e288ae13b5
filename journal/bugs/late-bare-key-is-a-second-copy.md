# A keyed append without a mark that arrives over two minutes late is stored twice

**No fix.** Rank 412: An append with an idempotency key and no mark that arrives over two minutes late is stored twice.

[An independent review](../reviews/tests-changed-with-the-fixes-after-0-5-0.md) agrees. The entry had a second half, that a late bare registration ended its successor's lease. [That is fixed](late-put-undoes-the-next.md).

**How it showed.** An independent check of every promise showed it on real nodes.

**Cause.** Keys are remembered for a limited time, and such a call says nothing of its age.

**Why no fix is possible.** A late append differs from a new one only in that its key was used once. Callers choose keys freely, so telling the two apart at any delay takes a record of every key for ever.

| way out | why not |
| --- | --- |
| Keep keys for longer | That only moves the line. At 10,000 keyed appends a second, even 16 bytes for each come to 14 GB a day on each replica. |
| Keep a filter of a fixed size | It fills, and then takes new appends for repeats, which loses them. |
| Search the log | Retention and deletions remove the first copy, and each new key would cost a search. |
| Demand a mark | That works, but refuses the last release's keyed calls. |
| Read the time from a UUIDv7 | It trusts the caller's clock, and a key may rightly be the id of an old order. |

**Test.** `TestABareKeyIsOneWriteForTwoMinutesAndANewOneOnceItHasExpired` asserts the window, and the story beside it that a mark closes it.
