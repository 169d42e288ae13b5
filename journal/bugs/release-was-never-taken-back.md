# A node that was no home could delete its copy long after a home had lost its own.

**How it showed.** [A review](../reviews/of-deleting-data.md) suspected it. In a story, a stand-in at its limit heard that three homes had its records, but its disk put off deleting them. Then a home lost its copy. Ten seconds later the stand-in deleted the third copy that was left.

**Cause.** A release held for good. The simulated disk deleted at once, but a real one waits until a file can go or be rewritten, which may be hours.

**Fix.** A release holds for 5 s. While the node is near its limit and the records are retained, it asks the homes again every 2 s.

**Test.** `TestAReleaseIsTakenBackIfAHomeLosesTheRecords`, which failed before.

**Cost.** Near its limit, a node goes on asking the three homes of each shard that it doesn't keep, even once it has no records of it left. While a home is silent or lacks records, the copy stays, and may hold the log over its limit. A home that loses records in the last 5 s before they are deleted is still not noticed.
