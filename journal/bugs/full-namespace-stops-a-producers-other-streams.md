# A namespace at its quota or rate stopped a producer's appends to others for 30 s

**How it showed.** An independent test of the clients and connectors found it. After a change of node, most appends to a namespace with no quota failed, with an error that blamed the disks.

**Cause.** A limit turned away only one attempt. A resent append may have another on its way, so it waited for room at the head of its producer's queue.

**Fix.** Such a write says `in_doubt`, and from cluster version 3 the writer numbers its refusal. That is final, so the append ends at once as refused, with the limit's own error. Ending it as unknown would have told its caller less.

**Cost.** A small record for each resent append that is refused.

**Test.** `TestAResentAppendToAFullNamespaceHoldsUpNoOther`.
