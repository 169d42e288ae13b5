# The slice of ten times Harborline, on one machine again

`scale/slice.json` has six nodes and 15,000 clients. Its aim is 300 ms for a silent node. **That is still missed.** All runs were without TLS and with logs in memory, and broke no promise.

| machine and load | build | calm p50 / p99, ms | longest wait, ms | cores of nodes and clients |
| --- | --- | --- | --- | --- |
| 32 threads, the whole load | 0268506d | 19 / 55 | 914 | 10.5 and 15.6 |
| the same | 515a6342 | 45 / 142 | 974 | 10.7 and 15.3 |
| 14 threads, half of the load | later, with [fewer turns](../packets-between-nodes.md) | 7 / 24 | 342 | 5.2 and 6.2 |

Each is one run. From four more on the larger machine the host withheld 4 cores or more: two had longest waits of 6 and 21 s, and two were cut off after 100 s. It withheld 0.9 from the last row's.

In that last run, the writer was suspected 81 ms after the fault began, and the new epochs opened at 127 to 203 ms. The waiting appends took until 432 ms. Meanwhile the takers' protocol threads were ready without a CPU for 46% of their time, and the generator was 83 ms late. So the machine is the limit there, and not a protocol thread.

## With TLS, the start is the limit

At 0.42 of the load on 14 threads, 6,300 clients opened their other five links when their first appends were due. Under 5% of the load was served for 8 to 14 s, in three runs. Handshakes took 41% of the nodes' CPU in a profile of one, and over half of that was the hybrid key exchange. We left that as Go has it, since a cheaper one gives up protection against quantum computers.
