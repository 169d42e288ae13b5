# The last figures before the release

All runs are from 32-thread AMD EPYC virtual machines, a fresh one for each benchmark, with default settings and real disks. Waits are in ms. **Withheld** is how long the machine's CPUs waited for the host's during a group of runs, and it isn't known for a single run. No run that finished its check broke a promise or lost a live lease. Five timed out, and count as unchecked.

## Beside etcd and NATS

These are of `rivals run` at 5c7a360, with the change to the NATS driver below, and seeds 4100 to 4102. The whole load had 3 s of warm-up and 12 s that counted, and a feature 2 s and 4 s. Loads are shares of harborline.json.

The systems were meant to take turns. A mistake in the build left out the rivals, so they ran ten minutes later on another machine of the same kind. Withheld: 44 s in 200, 10 in 119 and 18 in 100 for Tideline's three rounds; 182 in 184, 4 in 120 and 37 in 147 for the rivals'. So the rivals' first round had the worst of it.

Each cell is the append p99 / the highest of the other p99s.

| what | system | load | round 1 | round 2 | round 3 | server cores |
| --- | --- | --- | --- | --- | --- | --- |
| whole load | Tideline | 5% | 8.1 / 9.3 | | | 2.0 |
| | | 30% | 14 / 15 | | | 4.7 |
| | | 50% | 30 / 31 | 18 / 19 | | 5.9 |
| | | 100% | 248 / 255 | 248 / 254 | 26 / 31 | 9.4 to 10.0 |
| | NATS | 5% | 50 / 75 | | | 8.3 |
| | | 10% | 191 / 443 | 78 / 188 | 160 / 277 | 10.9 to 11.6 |
| | etcd | 10% | 88 / 140 | | | 14.7 |
| | | 15% | | fell behind | fell behind | |
| groups | Tideline | 40% | 27 / 28 | | | 5.4 |
| | | 80% | 71 / 71 | 96 / 96 | 98 / 97 | 8.1 to 8.3 |
| | | 160% | 1,290 / 2,501 | 186 / 624 | 664 / 2,648 | 11.1 to 11.3 |
| | NATS | 2.5% | | 11 / 17 | 11 / 20 | 8.0 to 8.1 |
| | | 5% | 25 / 41 | 20 / 465 | 25 / 39 | 9.2 to 9.3 |
| | | 10% | 134 / 231 | | 77 / 89 | 12.1 to 12.3 |
| | | 20% | | | 220 / 194 | 16.8 |
| values | Tideline | 2.5% | 22 / 5.5 | 25 / 5.8 | 24 / 5.8 | 2.9 to 3.1 |
| | | 5% | 577 / 6.9 | 456 / 6.6 | 428 / 7.4 | 3.2 to 4.0 |
| | | 10% | 1,949 / 13 | | | 7.5 |
| | | 20% | 17,719 puts unanswered | | | 10.9 |
| | | 40% | fell behind | | | |
| | etcd | 10% | 24 / 29 | 22 / 27 | 32 / 33 | 15.7 to 15.8 |
| | | 20% | fell behind | fell behind | fell behind | |
| locks | Tideline | 1% | 7.6 | | | 3.2 |
| | | 2% | 21 | 23 | 22 | 3.2 to 3.6 |
| | | 4% | 7,231 unanswered | 7,465 unanswered | 8,784 unanswered | 3.8 to 4.2 |
| | etcd | 0.5% | 71 | 87 | 65 | 5.2 to 5.3 |
| | | 1% | 196 | 235 | 174 | 6.4 to 6.6 |

| the freeze test, at 5% | longest append wait | leases lost | calm append p99 |
| --- | --- | --- | --- |
| Tideline | 47, 40, 43 | 0, 0, 0 | 7.9, 8.5, 8.4 |
| etcd | 1,787, 1,670, 1,710 | 7, 8, 0 | 11, 11, 11 |
| NATS | 5,730 | 0 | 13 |

- **Values hold a quarter of etcd's load,** with CPU to spare. By a reading of the code, a put is refused and sent again if another client has put that key since its own client last saw the shard. So one client wins a hot key in each commit, and the rest retry.
- In Tideline's two failures at 100%, the generator's own lag had a p99 of 199 and 214 ms, against 5.5 in the run that held. For groups at 80% it was 51 to 83 ms.
- At 4% of locks, the clients' process took 19 cores and lagged by about 1 s. That was not traced.
- In two of four trials on two cores, NATS's members never got a part of the events. The guess is that a new consumer loses its first pulls, which last 30 s. With pulls of 1 s, seven trials of seven and all runs above were whole.

## A silent node

`silent.json` at 8efa1bb, in turn with b18acb5 under [the same generator](same-generator-for-b18acb5.patch). Withheld, for the first four rows: 12 s in 147, 162 in 210 and 237 in 62. For the others: 44 in 87 and 292 in 103. Time ran out in the third round.

| | longest append wait | longest delivery wait | calm append p99 | server cores | calm epoch changes |
| --- | --- | --- | --- | --- | --- |
| b18acb5, `--secure` | 307, 237, 492 | | 72, 53, 318 | 10.7, 10.8, 9.9 | 0, 6, 6 |
| `--secure` | 117, 95, 621 | 197, 155, 791 | 100, 65, 322 | 11.2, 11.0, 9.4 | 6, 5, 4 |
| plain | 127, 100 | 172, 154 | 26, 32 | 10.2, 10.1 | 3, 4 |
| `--balancer` | 302, timed out | 377 | 61 | 12.8 | 3 |
| half the load, 1,500 clients | 60, 62 | 88, 96 | 12, 17 | 6.2, 6.5 | 4, 3 |
| half the load, 10,000 clients | 202, 268 | 208, 337 | 19, 31 | 8.5, 8.4 | 5, 5 |
| `--api grpc --scale 0.5` | 470, 713 | 839, 3,741 | 91, 236 | 17.3, 14.5 | 6, 6 |

The run that timed out had a p99 of 10 s in its last line. Its limit of 70 s took 109 s to act, so the whole machine may have stalled. The calm epoch changes were not traced: they may be balancing after the start.

## Overload, networks and noise, on a starved host

These are at f2346bf. **They say little about speed.** The workloads of the first table ran side by side on one disk, each pinned to 2 to 10 CPUs of its own, and the host withheld 1,386 s and 563 s in two rounds of 137 s. `cpus`, `links` and `noisy` were cut to 90 s.

| workload | figure | round 1 | round 2 |
| --- | --- | --- | --- |
| `overload/freeze` | longest wait, with every append acknowledged | 219 | 250 |
| `overload/links` | | timed out in the read-back, at 135 s | the same |
| `overload/cpus` | appends a second in the burst; in the best second | 20,272; 40,131, and timed out | 46,131; 74,169 |
| | appends that failed, of 4.9 million | 2.6 million | 1.2 million |
| | the backlog had cleared 55 s after the burst | no | no |
| `lossy` | longest wait: a wrong MTU; 2% loss | 1,169; 725 | 4,525; 228 |
| | calm epoch changes | 83 | 70 |
| `crash` | longest wait at each crash | timed out in the read-back, at 55 s | 1,181; 989 |
| `hiccups` | longest wait at each event | 478, 941, 425 | 63, 61, 61 |
| | b18acb5 | 315, 703, 316 | 172, 227, 95 |
| `noisy` | longest wait at each event | 71, 352, 355, 307, 762, 263, 648, 755 | 392, 348, 206, 139, 74, 52, 44, 224 |
| | b18acb5 | 213, 360, 361, 187, 598, 319, 598, 677 | 335, 386, 251, 112, 78, 90, 94, 212 |
| | calm epoch changes; b18acb5's | 0; 0 | 48; 0 |

The next had the machine to themselves, with 8 s of warm-up and shortened schedules. The host withheld 1,682 s in the 195 s of the first three, and 347 s in the 165 s of the others.

| workload | schedule | calm append p99 | longest append waits |
| --- | --- | --- | --- |
| `zones` | 31 s, with the zone lost from 5 to 25 s | 15,516 | 16,152; it was as far behind before the fault |
| `limping`, b18acb5 | 24 s: short of CPU, a slow disk and a full one, for 5 s each | 78 | 734, 178, 208 |
| `limping` | the same | 3,867 | 13,595, 15,158, 14,192 |
| `zones` | as above | 85 | 203 at the loss, and 806 at the return |
| `squeezed`, b18acb5 | 24 s: a silent node for 5 s, and twice the load for 4 s | 318 | 2,065, 6,044 |
| `squeezed` | the same | 128 | 658, 1,187 |

- The two runs that collapsed were seconds behind before their first fault, and used 13 to 14 cores where the others used 18 to 22. That points to the host. But b18acb5 ran well between them, so a regression in `limping` is not ruled out. **Run it again on a quiet machine.**
- In the second `zones` run, the p99 from 2 s after the loss was 71 ms, and the longest delivery took 4,348 ms. It marked 20,922 leases, none of a holder that kept trying. A look-up offered a silent instance as heard 9.9 s after its TTL, where the aim is 3 s from the later of its death and the change of writer. The report doesn't say whether that instance had fallen silent before the change, which would explain it.
