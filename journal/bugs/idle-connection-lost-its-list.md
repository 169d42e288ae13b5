# A gRPC connection that had been idle had no list in an outage

**How it showed.** An independent tester of the registry found it. A connection that had made no call for gRPC's idle timeout, 30 minutes by default, hung on every call while the cluster was down. A busy connection of the same process went on reaching the instance.

**Cause.** gRPC closes an idle connection's resolver, and builds a new one at the next call. The list lived only in the resolver.

**Fix.** A resolver that is closed leaves its view open, so the list stays current while the connection sleeps. The next one for that client and service uses it if no new view has come in 200 ms. Keeping only the list would have sent calls to instances that ended during the sleep. The tester's run, with an idle timeout of 3 s, now has no failed call.

**Cost.** A resolver can't tell a sleep from a close, so each service that was dialled keeps one watch until its client is closed. A process keeps at most 1,024, and a connection to a service that has given way [at first had no list](resolver-forgets-beyond-its-limit.md) if it woke in an outage. The first call after waking in one waits 200 ms.

**Test.** `TestAConnectionThatWakesInAnOutageHasTheLastList`.
