# What the Go clients cost in the bench, and why their calm waits were long

**Problem.** At failover.json's calm load the bench's 1,500 Go clients took 13 to 14 cores, and a calm second's longest wait was 40 to 230 ms. That alone ruled out a failover in 60 ms.

## The generator's share

A worker process plays 300 machines, so it has 300 times a real client's heap, goroutines and garbage. One collection took about 130 ms of CPU, and its heap grew into fresh small pages for most of a run.
These are settings of the generator, and gain a user of the client nothing. Each row is two runs of 7 s on 32 threads.

| workers | longest wait, ms | p99, ms | client cores |
| --- | --- | --- | --- |
| 5 with 4 processors, `GOGC=800`, as before | 106; 142 | 37; 50 | 14.3; 13.3 |
| **the same with a node's heap** (`memory.Tune`: huge pages, made ready ahead, and early collections) | 71; 66 | 32; 29 | 12.9; 12.9 |
| that heap, and 5 with 8 processors | 89; 88 | 38; 46 | 13.9; 13.4 |
| 10 with 4 | 96; 132 | 36; 54 | 13.7; 13.6 |
| 10 with 2 | 81; 120 | 39; 36 | 12.3; 12.2 |
| 15 with 1 | 189; 134 | 58; 41 | 12.1; 12.4 |
| 40 with 1 | 203; 229 | 100; 102 | 13.9; 14.0 |
| thin clients, as before | 56; 67 | 25; 27 | 8.5; 8.2 |
| thin clients, a node's heap | 59; 48 | 22; 20 | 8.1; 7.8 |

**A wrong guess.** I expected many small workers to be best, since each collection is then short. They were the worst.

**The ratio was misread.** "2.8 times the thin clients" compared the whole bench with a prototype that recorded and checked nothing. Against the bench's own thin clients it was 1.65 before any change.

## Why a collection stops a worker

Collections of 55 to 75 ms remained, about one a second over all workers, each with waits of 70 to 100 ms. Go makes a goroutine that allocates during a collection scan at least 64 KB first. A worker has over 5,000 goroutines, and about 80 MB to scan, so assists did about half of the work, in the way of requests.

| option | verdict |
| --- | --- |
| Less to scan | Not built. It is about 400,000 small objects, most of them leases' and routes'. Halving them would leave a stall of 15 ms or more. |
| One reader for all of a process's clients, or buffers allocated in batches | Not built. Either would complicate the client, and help only a process with hundreds of them. |
| **Room for half a minute's garbage, and a collection 1 to 2 s before each event** | Chosen (`lab/bench/heap.go`). Those collections count among the calm waits. It is the generator's gain, so a comparison with an older commit must give that the same file. |

With that room, 4 of 12 runs had a lag of 0.3 to 1.8 s in the generator. The cause was not proved. On the machine where this was written, fresh pages come at 390 MB/s, and five workers took about 450. So a worker now touches its heap before the run's clock starts. None of about 30 runs since has had such a lag.

## The client's share

The floor is what thin clients take, 52 µs for each append with its 3.9 deliveries, recording and checking included. About 30 µs of that is the kernel's sockets. Go clients take 86 µs.
At a third of a worker's load, a profile had 37% in Go's scheduler, 21% in the sockets' system calls, and no function of the client above 2%. Work that is saved mostly turns into more sleeps and wake-ups.

| change | gain by itself | kept |
| --- | --- | --- |
| A write's state and request are pooled | Three allocations fewer for each asynchronous append. No CPU that could be seen. | Yes |
| One write for each link and hold of the lock | No goroutine for a batch of renewals or of moved work. No CPU that could be seen when calm. | Yes |
| A watcher has its own lock, and returns credit in sixteenths of its buffer | For a gateway's 800 watchers on four shared cores, servers took 2.80, 2.72 and 2.55 cores against 2.90, 2.76 and 2.68. | Yes |
| Moving the timer back once nothing is awaited, to spare its ticks | 1.19, 1.13 and 1.20 cores against 1.17, 1.31 and 1.18. | No |
| Prefetching the session and each answer's attempt | 1.22, 1.30 and 1.16, against the same. | No |

**So the clients' CPU has not fallen:** 13.0 to 13.3 cores against 7.9 for thin ones, which is 1.67 times.
Nor has the calm p99 with TLS. Under the same generator it was 76, 30 and 25 ms at b18acb5, and 75, 30 and 24 at aa6c472. What b18acb5 had lost beyond that was the generator's, and thin clients still have 21 ms.
