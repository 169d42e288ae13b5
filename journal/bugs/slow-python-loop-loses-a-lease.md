# An event loop that took a second a turn lost its leases

**Fixed.** In both packages a thread renews leases and locks, and needs one turn of the program's loop for each renewal.

**How it showed.** Eight Python holders each slept for a second in every turn of their loops, while three nodes restarted in turn. Two had lost their leases of 10 s within 19 s. The same script in Node.js lost two of eight, and four more were at risk at some time.

**Cause.** The packages renewed on the program's own loop, and each step of a call or a dial takes a turn. Finding that a node has gone, dialling another and renewing there took more turns than the TTL has seconds.

**The fix.** The thread has a loop and connections of its own. It must not keep the lease of a program that has hung, which is what a lease is there to detect. So it renews a lease only if the program's loop has taken a turn since a quarter of the TTL went by. Further tries of that renewal need no more turns.

| choice | why |
| --- | --- |
| Any turn since the last renewal would do. | Not taken. It allows turns of nearly a whole TTL, but a hung holder would keep its lock for a third of a TTL longer than a dead one. |
| A second loop of `grpc.aio` | Not taken, by reasoning. That library has one poller for a process, and either loop may be woken for the other's events. The thread uses gRPC's blocking interface (`_threaded.py`). |
| Python's thread does all renewing, from the first lease on. | A thread is cheap there. It keeps two connections, each the other's twin, since it can't wait for the program's loop to find a node. |
| Node.js starts a worker only after two slow turns in a row, and goes on renewing by itself too. | A worker loads gRPC again, and can't start at all from a bundle. Most programs never need one. A turn is slow from a thirtieth of a lease's TTL, and 150 ms. |

With it, the script kept all eight leases in each language, in one run each. The least that any in Node.js had left was 4.5 s.

**What is left.** The thread [now renews members too](blocking-handlers-end-their-member.md), but they resume on the program's loop. One that is too slow for that when its node fails loses its membership, and joins again: events are repeated, and none is lost. A worker takes seconds to start on a machine that has a dozen times its share of work, and a first renewal that needed six tries there came too late in most runs. Python's thread also needs the interpreter's lock, so one long call of an extension that keeps the lock stops it.

**Test.** `TestPackages`, "slow loop". Each renewal there takes four tries, and the loop then hangs.
