# Two histories both acknowledge writes until they hear of each other

**No fix.** Rank 400: Nodes that `recover` gave up, or a moved cluster's old machines, acknowledge writes that the new history never gets, until they hear of it. Stop them first.

[An independent review](../reviews/of-what-no-system-can-do.md) agreed: nodes that nothing of the new history reaches must serve. One part could be fixed, and [has been](packages-go-back-to-a-superseded-history.md). [The guarantees](../../docs/guarantees.md#beyond-the-model) state it.

**The limit.** Nodes that `recover` gave up, or the old machines of a cluster that was moved by copying, acknowledge writes for as long as they are cut off from the new history and, with TLS, no Go client or command reaches both. It never gets those writes, which stay only on their disks. Stop such nodes first.

**How it showed.** An independent check of every promise found it. [They now stop once they hear](given-up-voters-serve-on.md).

**Cause.** No fix is possible. A majority that is cut off from one node sees the same whether or not an operator has recovered from that node, and it must serve if none has.

**Narrowed.** [A client that reaches both histories carries signed notices between them](../notices-of-histories.md), and the superseded nodes stop. That leaves clients that reach only the old side, gRPC and HTTP callers, which includes the packages, and clusters without TLS.

**Tests.** `TestNodesThatWereGivenUpServeOnlyWhileTheyAreCutOff` has the limit. `TestAClientThatMeetsTwoHistoriesStopsTheEarlier` and `TestAClientThatReachesTwoHistoriesStopsTheEarlier` assert the narrowing.
