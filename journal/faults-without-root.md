# Real faults without root

The bench has to drop packets silently and lose unsynced writes, on a laptop, with no privileges, without a switch in the
server, and without changing what it measures while nothing is wrong.

## Cutting the network

`iptables`, `tc` and network namespaces need privileges that a user may not have. A TCP proxy for each link needs none, but it
adds two copies and a wake-up to every message, and it lies: the proxy's kernel acknowledges what the far end never got, so
the sender's retransmission timers, which decide how fast a link returns, never run. Neither was built.

Any process may attach a classic BPF program to its own sockets. Each node gets its own 127.0.0.x, and a cut is a program that
rejects those source addresses, on the sockets at both ends. The worry was that the kernel compiles each program, so that
cutting 1,500 connections would be a slow fade. Measured on 900 sockets: 9.9 µs to attach and 1.2 µs to detach, so about 15 ms
for a node. The injector reports both when a fault began and when it was wholly in force.

The first test failed with "operation not supported". Go opens listeners as Multipath TCP by default, and those take no
filter. The node now listens with plain TCP.

## Cutting the power

SIGKILL leaves the page cache intact, so it says nothing about fsync. Remembering each file's synced length would do for the
record log, but Pebble overwrites recycled files. So the wrapped file system notes how to undo each write, in `/dev/shm`, and a
sync deletes the notes that it covers. After the kill, the injector undoes all of a file's unsynced writes, or those after a
torn sector, or a different number on each page, and may delete files whose directory was not synced.

It doesn't model a rename or a removal that is lost, nor a disk that lies about its cache.

`make nosync` builds a node whose log skips its sync, and expects the power cut test to fail. It did, though not as expected.
The guess was an acknowledged append missing from the read-back. Instead the nodes noticed for themselves, reported "every copy
of offsets 8 to 12 is gone" and stopped those shards, and the test spent its whole 90 s waiting for progress. Tests now fail as
soon as any node reports a loss.

## Linearizability

A write that timed out may take effect at any later time, and Porcupine's search grows with the number of such writes. The
final log says which of them did take effect, so each is settled from it first. That is also stricter: a write that someone saw
and that the log lacks can't be explained away.
