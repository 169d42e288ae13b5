# The Go client: less garbage and direct TLS saved almost no CPU

The bench's Go clients take 13 cores at failover.json's calm load. The guess was that their 22 allocations for each append, and a goroutine for each request over TLS, were much of that.

Three changes went in together, at 6551276:

- A link encodes a request when it is given it. So an append's memory, and an answer's, can be used again.
- TLS sits on a socket that never waits, so the caller writes its own request, and an idle connection holds no read buffer.
- The answers of one read share one hold of the client's lock.

That calm load for 12 s, on a quiet 32-thread virtual machine, three runs each in turn:

| | before | after |
| --- | --- | --- |
| client cores | 12.85, 12.93, 13.05 | 13.04, 13.02, 12.89 |
| p99, ms | 27.2, 32.2, 29.5 | 30.0, 27.0, 29.7 |
| longest wait, ms | 68, 76, 77 | 90, 88, 96 |
| client cores with TLS | 13.79, 13.78, 13.91 | 13.11, 13.63, 13.34 |
| p99 with TLS, ms | 41.0, 40.2, 43.4 | 51.9, 35.6, 41.4 |
| longest wait with TLS, ms | 170, 89, 106 | 184, 105, 138 |

**The guess was wrong.** Garbage fell to about 2 KB for each append at a fifth of the load, but only TLS got cheaper, by 3%. The longest waits were worse, and that was not traced. The host withheld more CPU from the later commit's runs: 2 to 21 s against 2 to 8.

`perf` on one worker, at a fifth of the load on a busy machine, shows why. The kernel has 55% of its time, and 29% is switching and waking threads alone.
Nearly every packet wakes a goroutine that reads one answer, and then one that takes it. The rest is flat, and mostly the first touch of one of 300 clients' cold memory.

One paced reader for all of a process's connections would remove those wake-ups, as it does in the thin clients. It was not built. It would help only a process with hundreds of clients, which is the bench: a real one has a few hundred packets a second, and would only wait longer.

A worker's collection takes 30 to 110 ms, half of it in scanning 5,000 goroutines' stacks. That too comes from sharing a process, and it is part of every longest wait that the bench reports for Go clients.
