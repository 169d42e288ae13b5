# `tideline groups` timed out with about 200 groups

**Fixed.** In every command, `--timeout` is for each request again, as its help says. No release had this bug.

**Found by** an independent test of groups.

**How it showed.** With 200 groups and 256 shards on a healthy cluster, the command printed nothing, and blamed a node after 10 s. a2e46cfa listed 400 in 28 s.

**Cause.** [Each of the Go client's calls was given one deadline](start-at-a-time-hangs-after-a-deletion.md), and the commands use that client. This call takes about 18 round trips for each group. The same bound lay around a backup's reading of every shard's state, a listing of streams, the parked events, and the lists of `confirm-recovery`.

**Cost.** A command whose requests are all slow, but answered, may take many times its `--timeout`, as in a2e46cfa. In Go, gRPC and HTTP a call still has 30 s in all, as documented, so a listing of over 400 groups may need a longer deadline.

**Test.** `TestACommandListsMoreGroupsThanFitInOneTimeout` and `TestACommandsTimeoutIsForEachRequest`.
