# An audit in the background lost two frozen nodes, and nothing said how they had ended

**How it showed.** One audit never got past "freeze two". Those two nodes were gone, and their logs had no line about it. The logs were not kept.

**Cause.** The audit's nodes were in its process group. If the shell that started it exits while a member of that group is stopped, the group is orphaned and gets SIGHUP, which ends a Go program without a word.
We staged that three times: an audit in the background, two of its four nodes stopped, and then the shell exits. Each time a node died with no line in its log, and the audit ran on. Under `nohup` all lived. With `sleep` for nodes, exactly the two stopped ones had died of SIGHUP, and the machine had never run out of memory.
That fits all that we know of the first time, but nothing from then is left to prove it.

**Fix.** On Linux each of the audit's nodes has a process group of its own, as the bench's have, and dies with the audit. Looking at how each tool reports an exit found more:

| | before | now |
| --- | --- | --- |
| all | A signal left no trace in a node's log. | Each exit's time, and its status or signal, is added to the log. |
| the audit | It told of an exit only at its end, and without the status. It missed one that came just before it killed that node, or during the read-back. | It says so at once, and the run fails. |
| the bench | Without `--data` it kept the last 4 KB of one log. It left crashes out if the run ended early, or if they came while it counted copies. | After a crash every log stays, and the report names the place. |
| chaos | Its relay of bad disks didn't look for crashes, and its race reported only the first. | Both report each. |

**Tests.** `TestANodeOutlivesTheShellThatStartedTheAudit`, `TestAnExitIsReportedThoughTheNextFaultKillsThatNode` and `TestTheLogOfACrashOutlivesATemporaryCluster`. Each failed before. The staging above now leaves all four nodes alive. The changes to when the bench and chaos look for crashes have no test.

**Cost.** After a crash, `tideline bench` and `tideline dev` leave a temporary directory of logs.
