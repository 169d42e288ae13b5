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
