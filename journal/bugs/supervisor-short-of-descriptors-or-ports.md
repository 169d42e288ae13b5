# A lock's supervisor ran out of descriptors or ports and stopped a healthy command, and had too few tripwires

**How it showed.** An independent tester of two fixes found these, on real processes. The first fix was that [no command runs without a fuse](fuse-that-relies-on-the-ttl.md), and the second was [the tripwires](holder-and-supervisor-killed-together.md). All but the last were new with them.

| Case | Cause | Fix |
| --- | --- | --- |
| Under `ulimit -n 1024`, a command with 1,100 idle groups was stopped while its lease was renewed. So was one with 551. | Fuses and tripwires took descriptors until none was left. Then no fuse could be moved, or the search found no processes and their fuses were put out. | They share what the limit allows, less 32. Fuses come first, but leave a sixteenth for tripwires. The command's own groups are served first. |
| Another program used up the ports of 127.0.0.1, and the command was stopped. | Each new fuse needs one. | It then takes another address of loopback. |
| A read of the supervisor's pipes through `/proc` killed the command. | An empty read signals the other end. | A tripwire is a pair of sockets, which can't be opened so. |
| With both `tideline` processes killed, 296 of 550 workers ran beside the next holder. | There were at most 256 tripwires, whatever the limit. | As in the first row. |

**Tests.** All are slow, and failed before: `TestACommandWithMoreGroupsThanItsSupervisorHasDescriptorsRunsOn`, `TestAFuseIsLitThoughAnotherProgramHasEveryPort`, `TestAReaderOfTheSupervisorsDescriptorsTripsNoWire` and `TestTheKernelEndsHundredsOfGroupsWhoseHolderAndSupervisorAreKilledTogether`. The tester's scripts for these cases pass.

**Cost.** A group takes three descriptors, and at a terminal each process of the job takes two. Those beyond the limit go without, which is part of [a known bug](group-unseen-by-a-starved-supervisor.md). A command is still stopped if the whole machine has no descriptors left, or if the supervisor's limit is lowered under it. [The lack of any port](no-port-for-a-fuse.md) was mended later.

**Not changed.** The tester also showed that a command is refused at a terminal whose job is outside the PID namespace, as under `unshare -pf`, where it used to run. No fuse can name that job. One for each process would miss every new child, and a group of its own would take the terminal from the command. It runs under `setsid`, or with a terminal under `script`, inside the namespace.
