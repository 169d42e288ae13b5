# Ten times Harborline

`workloads/tenfold.json` has 15,000 clients, 600,000 leases, 200,000 watchers and 1.5 million appends a second. It has never been run whole. This entry has the limits that it met, the parts that were run, and two questions that needed separate machines.

## Limits

| limit | tenfold needs | now |
| --- | --- | --- |
| 8,192 connections for a token | 15,000 at every node | 32,768 |
| 20,000 descriptors admitted 11,928 clients | the same | 15,407. Strangers get what tokens leave, in place of a fixed quarter |
| 16 MiB of a shard's state for a token | 20 to 29 MB | 128 MiB |
| 5,800 keyed writes a second, and 370 registrations beyond them, for a token and shard | more, if every append has a key | `--max-shard-keys` gives up to four times that |
| 32,768 remembered writes in a shard | more, with three producers a machine | 65,536. I had made it a flag, but replicas forget as they apply, and must agree |
| 15,000 gRPC watches for a token and node | 14 nodes or more | unchanged: it follows `--max-token-memory` |
| 16,000 new subscriptions a second, likewise | 0.4 s more after a failover | unchanged, and no setting. It keeps a node from being found slow |

## On one machine

Each figure is one run of `tideline bench FILE` with Go clients, on 32 hyperthreads of an AMD EPYC that the nodes and clients share. No earlier build was run beside them.

| workload | aim | result |
| --- | --- | --- |
| `scale/large-service.json` | 100,000 instances are listed and watched | **Reached.** The longest append wait was 28 ms in a planned stop, and 41 ms for a silent node. A whole list had a p99 of 336 ms. A test does the same with a stock gRPC client |
| `scale/redeploy.json` | 99% of changes within 1 s, and others' p99 within twice calm | **Reached**, the second only just. The longest of 5 million deliveries took 567 ms. The appends' p99 was 28 ms through the fault, against 15 |
| `herd.json` | current in 2 s and 5 s, within 5 GB | **Missed.** 3.5 s inside the horizon, and 5.2 s in a second run. 12.3 s beyond it. 13.3 GB |
| `scale/slice.json` | a silent node costs 300 ms | **Missed.** The machine was full before the fault, with 13 cores of nodes and 15 of clients, and a median wait of 3.4 s |
| `scale/registry.json` | p99s of 25 ms, and 250 ms for a silent node | **Missed.** The bench's clients filled the machine while registering, and both runs were cut short |

The first three had no violation, and lost no lease. Nor did `slice.json` lose one. The runs of `registry.json` reported P4e, that calls outlasted their deadlines, in client processes that stood still for 20 s.

**The bench's own walls.** In the first run of `registry.json`, 46% of a worker's CPU went on dialling. Linux tries all even ports first, so beyond about 14,000 connections to one address a dial took 1.3 ms, against 0.03. The bench now turns that off, and its clients connect before warm-up. I had guessed that this was the whole cause. The second run got further, and failed all the same.

**The herd's memory** is largely page cache. In the second run, which had only the herd inside the horizon, the nodes had 3.2 GB of their own and 3.2 GB of mapped log files. The herd's time was not worked on. Five seconds beyond the horizon would take about 5 million deliveries a second, and the machine was nearly full at one.

**A lead.** Two runs lost live leases while their machine was starved by other work: 4,358 in `registry.json` at half scale, and 566 in a small herd on three cores. The clients ran 7 to 14 s late in both. In the second, 315 of the holders had begun no renewal in time. [A later run of that kind](measurements/starved-holders-and-nodes.md) found that the others' renewals had not left their process.

## Two questions for separate machines

One machine can't answer these, since its clients and nodes share cores, and loopback has no limit on packets.

1. **Do five machines of 4 cores carry Harborline with one silent?** The aim is a longest wait of 250 ms, a p99 within twice the floor's, and four nodes that carry 80% of the most that the floor does. It takes five nodes, the clients' machines, and `workloads/silent.json`.
2. **Does capacity grow with the nodes?** The aim is that 18 carry 2.5 times what 6 do, through the loss of a node and of a zone. It takes `workloads/scale/pipelined.json`, whose 400 clients stand in for 15,000.

The floor must run on the same machines, to tell their network's limit from ours. `lab/machines/rehearse.sh` plays all the steps in network namespaces. It passed at 7,500 appends a second, with longest waits of 165 ms for a node and 122 ms for a zone.

[The answers](measurements/separate-machines.md) are no to the first, and yes to the second. The largest multiples of Harborline that ran with no violation are 4.8 for the log alone (3 with slack), and 1 for the log and the registry together. The largest registry had 100,000 leases, which is 1.7 times as many.
