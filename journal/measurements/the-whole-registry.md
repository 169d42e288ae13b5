# Ten times Harborline's registry still doesn't fit one machine

**`scale/registry.json` fails on 32 threads.** In one run, nodes and clients filled the machine 4 s into warm-up, with 12 and 16 cores, while 60,000 leases a second were registered. It never recovered, and client processes stood still for 20 s, which the checker reports as P4e. The host withheld 1.6 cores on average.

## What gives out

These are from profiles on 14 cores, at scales 0.3 to 0.5.

- **The clients' CPU.** At scale 0.3 they take 5 cores, and the nodes as much. The clients' profile is flat: system calls 18%, Go's scheduler 17%, allocation 9%, collection 5 to 11%, and growing the stacks of new goroutines 3 to 8%.
- **The watchers' first snapshots end it.** Their total grows with the square of the scale. By arithmetic, the whole workload's are 58 million instances, or 17 GB, within 5 s. At scales 0.45 and 0.5 the appends' p99 was under 2 s while leases registered, and the collapse came in those seconds.
- **A starved client process then stays starved.** Its renewals run late, so they go round, links are suspected and dialled again, and timers take 41% of its CPU. Clients on machines of their own would not slow each other in that way.
- By arithmetic, pings and progress marks are a quarter of the packets. A link with a watch is pinged every second, which bounds the watch's staleness. That was left alone.

## What changed

| change | why |
| --- | --- |
| The Go client makes a shard's queue of writes when it is first needed. | Tables of 1,024 shards were 550 MB of a worker's 760. A client that writes to every shard gains nothing. |
| A worker's room for garbage counts renewals and look-ups. | It went by the appends alone, which this workload hardly has. |
| The bench reuses the goroutines of its blocking calls. | Each new one grew its stack. |

They were not timed apart, and the last two gain a user of the client nothing.

## Half of it passes

`tideline bench workloads/scale/registry.json --scale 0.5` has 7,500 clients, 300,000 leases and 60,000 watchers. fb24bcf4 and d0a6a85e ran in turn on 32 threads, whose host withheld under 0.1 core. No run broke a promise or lost a live lease.

| | before | after |
| --- | --- | --- |
| longest append wait for the silent node, ms | 208, 315, 139 | 188, 146, 145 |
| longest delivery wait for it | 315, 347, 277 | 295, 240, 325 |
| longest append wait of the run | 208, 315, 139 | 188, 146, 269 |
| calm p99 of appends | 27, 27, 21 | 24, 22, 20 |
| calm p99 of renewals | 24, 25, 20 | 22, 21, 19 |
| client cores | 12.6, 12.2, 12.3 | 11.8, 11.8, 11.5 |
| server cores | 9.5, 9.2, 9.3 | 9.2, 9.2, 9.0 |

So the changes save 5% of the clients' CPU, where one pair at scale 0.3 had suggested 13%. The waits are within each other's range. The whole workload would need over 40 threads even once it is steady, so it was not run again.
