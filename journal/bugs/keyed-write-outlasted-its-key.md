# A keyed write with a long timeout was stored a second time after an outage of three minutes

**How it showed.** An independent tester found it. A node was cut off, and got 40 keyed appends and 10 keyed registrations with a timeout of ten minutes. Their caller repeated them at another node, and later deregistered. When the node came back after 185 s, all 40 were stored again, and all 10 instances were back.

**Cause.** The client, and so a node's gateway, sent a keyed write again until its deadline, though another call's key might have expired by then.

**Fix.** A keyed write ends as "unknown" after 30 s, which is the time by which keys outlast the two minutes that callers are promised.

**Test.** `TestAKeyedWriteIsNotSentAgainOnceItsKeyMayHaveExpired`. The tester's script now stores none twice.

**Cost.** Such a call no longer outwaits a longer outage, whatever its deadline.
