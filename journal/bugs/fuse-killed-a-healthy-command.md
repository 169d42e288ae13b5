# The kernel's deadline for a lock's command ended commands whose lease was sound

An independent review found these in the [fuses](starved-supervisor.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under a firewall that rejects other ports on loopback, every lock's command was killed after a second. | A socket's filter doesn't see ICMP. | The socket ignores it, by `IP_MINTTL`. |
| With `tcp_rto_max_ms` at 1000 and a TTL of an hour, the command was killed after 135 s. | The call used up its tries. | The socket sets its own longest pause. |
| Without a terminal, `-- setsid job` killed the job at once and exited 0, and a command's own `setsid` failed. | The command led its group, and a leader can make no session. | A dead child leads the group. |
| With a terminal, a process that was slow to die got the holder stopped, so that it could no longer renew. | The fuses were not moved once the killing had begun. | They are. |
| By reading: a stranger's group that got the id of a command that had gone would be given a fuse. | That id was always counted. | It counts only while the command lives. |

**Tests.** `TestALocksCommandCanMakeASession`. These are slow, and the first two make a network namespace: `TestAFirewallDoesNotBlowAFuse`, `TestAFusesPausesGrowWhateverTheMachinesSettings`,
`TestALockIsKeptWhileItsCommandIsSlowToDie` and `TestNoFuseIsAimedAtAStrangerWithTheCommandsID`.

**Cost.** One more process is started for a lock without a terminal.
