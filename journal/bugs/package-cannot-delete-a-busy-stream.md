# A package could not delete a busy stream

**Fixed.** From a relayed deletion's second attempt, the gateway holds back its other callers' appends to that stream before they are queued. It goes by the writer's rule, in package `giveway`.

**How it showed.** An independent test of the fixes for late requests found it. Others appended through the same node with the same token. Python's `delete_stream`, 10 ms away, tried for 30 s and ended as unknown.

**Cause.** The [fix for late requests](../late-requests.md) pauses every producer but the deleting one, and a gateway's callers share that.

**Cost.** Those appends wait for about two round trips, and 2 s at most. So does what follows them in the same `AppendMany` call.

**Test.** `TestAGatewaysFarCallerReplacesWhatIsBusy`.
