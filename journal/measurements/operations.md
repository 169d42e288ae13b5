# Each operation, by each front end

`make measure WHAT=operations`: three idle nodes with logs in memory, and one caller, on four cores of a shared machine. Each figure is a median in ms, of one run before and one after. Figures that nothing here changed moved by up to a half.

| operation | Go | gRPC | HTTP | command |
| --- | --- | --- | --- | --- |
| append 300 bytes | 0.33 | 0.69 | 0.68 | 66 from a pipe |
| append 1 MiB | 14 | 19 | 4.5 to 18 | 80 |
| append a batch of 1,000 | 1.6 | 2.4 | 5.0 | 74 |
| append 100,000 lines | | | | 551 |
| read 1 | **2.12, now 0.39** | **2.11, now 0.72** | **2.13, now 0.66** | 16 |
| read 1,000 | 1.0 | 2.2 | 7.9 | 22 |
| read the last 1,000 | 3.5 | 5.2 | 15 | 28 |
| read 100,000 | | | | **759, now 475** |
| watch from 100,000 behind | 184 | 318 | 1,853 | 304 |
| register | 0.36 | 1.1 | 1.0 | |
| discover 10 | **2.09, now 0.27** | **2.10, now 0.93** | **2.11, now 1.04** | 19 |
| discover 5,000 | 1.9 | 9.8 | 30 | **127, now 35** |
| discover 10 by prefix | 2.2 | 2.4 | 2.1 | 16 |
| put | 0.28 | 0.60 | 0.59 | 13 |
| get | **2.10, now 0.16** | **2.13, now 0.54** | **2.11, now 0.57** | 17 |
| list 5,000 values | 6.7 | 11 | 21 | 45 |
| status | 1.5 | 2.6 | 2.3 | 17 |

**Mended.**

- A linearizable read in a loop took six times as long as a write. It waited 2 ms for others to share its probe. A lone read now skips that wait. Renewals still share, and so do all requests on a busy node.
- The commands wrote each cell of a table, and each event of a page, with a system call of its own.
- `append` waited 50 ms for an interrupt at the end of its input, also when that was a file. It still does for a pipe.

**Left.**

- A watch over HTTP takes 19 µs for each event. A page of a read takes 8, so the rest is probably the flush after each.
- Every command takes about 15 ms to start, spread over many packages' initialisers.
- The time of 1 MiB varies threefold, probably with the fresh pages that a log in memory needs.
