# A named watch's cursor moves only when its consumer acknowledges a batch

**Problem.** `tideline watch --name N | consumer` guessed from the pipe what had been handled. Five bugs refined the guess, and [the last](bugs/consumer-that-reads-ahead.md) proved that none can be right: a consumer that has handled its input and one that has only read it look the same.

**Decision.** `tideline watch --name N ... -- COMMAND` runs COMMAND once for each batch, and exit status 0 acknowledges it. A regular file stays allowed, since its sync is an acknowledgement and no guess. Any other output exits 2.

| option | verdict |
| --- | --- |
| One long-running consumer that echoes cursors | Not built. It starts no process for each batch, but every consumer must speak a protocol. A program that needs that rate should use a client. |
| Let a pipe through, and never save | Rejected: an old script would go on working, and repeat everything at each restart, in silence. |
| Allow a terminal | Rejected: `ssh -t` and `docker -t` make a pipe look like one. `-- cat` does the same job. |
| Give COMMAND the batch through a pipe | Rejected: a watch that is killed while it writes leaves half a line, which passes for an event. The input is a file in memory. |
| Run COMMAND under the lock's supervisor | Rejected: that ends whatever COMMAND leaves running, so `tee >(gzip >f)` would lose the end of an acknowledged batch. On Linux the kernel kills COMMAND itself if the watch dies. |
| Give COMMAND the lines of progress | Rejected: an idle stream would run it every 2 s. The watch prints them, after it has saved their cursor. |
| Pass SIGTERM on at once | Rejected: a script that traps it and exits 0 would acknowledge half a batch. COMMAND gets 5 s to finish. After that it is stopped, and its exit status doesn't count. |

**Speed.** Events a second, through a backlog of 300,000 short ones. Three nodes and the watch shared three cores. The forms ran in turn, three times.

| form | runs |
| --- | --- |
| b18acb5, `--name N` into a pipe | 25,700, 29,400, 30,400 |
| `--name N -- cat` | 168,700, 170,300, 180,400 |
| the same with `--max-batch 1`, over 1,000 events | 237, 263, 122 |
| no name, into a pipe | 487,900, 438,300, 483,100 |

The guess had to feed its pipe one event at a time, so batches are faster, though each costs a process and a save.

**Under faults.** In one run of 40 s, 191,150 events were appended while a node was killed 7 times, the watch got SIGKILL or SIGTERM 72 times, and COMMAND died before or after its work in about one batch of twelve. The watch was restarted 169 times. The consumer had every event, with no gap, and 8,647 repeats.
