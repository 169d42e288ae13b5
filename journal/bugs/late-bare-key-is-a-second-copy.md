# A keyed append without a mark that arrives over two minutes late is stored twice

**Open.** Rank 150: A keyed append without a mark that arrives over two minutes late is stored twice. A late registration that states no `replaces` or `seen` ends its successor's lease.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/late-bare-key-is-a-second-copy.py).

**Cause.** Keys are remembered for a limited time, and such a call says nothing of its age.

**Why no fix is possible.** A late bare registration is [the same input as a new one](late-put-undoes-the-next.md), which must take the name when a process restarts. A late append differs from a new one only in that its key was used once. Callers choose keys freely, so telling the two apart at any delay takes a record of every key for ever.

| way out | why not |
| --- | --- |
| Keep keys for longer | That only moves the line. At 10,000 keyed appends a second, even 16 bytes for each come to 14 GB a day on each replica. |
| Keep a filter of a fixed size | It fills, and then takes new appends for repeats, which loses them. |
| Search the log | Retention and deletions remove the first copy, and each new key would cost a search. |
| Demand a mark | That works, as the script's control shows, but refuses the last release's keyed calls. |
| Read the time from a UUIDv7 | It trusts the caller's clock, and a key may rightly be the id of an old order. |

**Test.** `make test-open BUGS=late-bare-key-is-a-second-copy` expects the script to fail.
