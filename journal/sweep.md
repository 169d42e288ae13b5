# Seeing the harm of a reaction in the simulator

An independent review found that the rule of health did harm on ordinary machines. Five busy VMs collapsed with no fault, as healthy nodes were relieved one after another. Where every node stalled now and then, shards lacked a replica or a zone for most of the time.
No test of ours showed either. Work took no time in the simulator, so load never made a node late, and the long runs had only one bad node. So we built `make sweep` and `make sim-noisy` before changing the rule. [docs/testing.md](../docs/contributing/testing.md#the-cost-of-reacting) describes them.

## The finite CPU

An append costs its writer 0.9 ms and each follower 0.15 ms, so five nodes are saturated by about 3,800 a second. A turn takes up to 20 ms of clients' requests, standing for what the server reads in a round of 2 ms.
These costs, and the 15% by which speeds differ and wander, are guesses. They were not fitted: the first values that we tried showed the collapse. Five nodes that were 70% busy had a p99 of 8.2 s with no fault, where the control's was 16 ms.

It leaves out watchers, leases, garbage collection, the clients' own CPU, and the server's limits on queued bytes with the BUSY that they cause. All clients share one queue. It has not been calibrated against real machines.
So compare a rule with its control, and trust no figure by itself.

Two things were wrong in the first version. It lost only one zone, and so missed the one whose loss stops shards. And it took 23 GB, with the lazy garbage collection that suits short seeds.

[reacting.md](reacting.md#in-the-simulator) has the figures for the new rule.

## Before

`make sweep`, with the rule that the review had judged. Each column has the rule, then the control. 31 of 39 cells fail. An append fails after 20 s.

```
cell                              busy % |        p99 ms |    longest ms |      failed |     short % |   running % |      epochs | idle |
5n-0z-light-calm-nofault           4   3 |    3.0    3.0 |      4      4 |     0     0 |   0.0   0.0 |   0.0   0.0 |     0     0 |  0 0 | ok
5n-0z-load50-calm-nofault         50  49 |    6.3    6.3 |     24     22 |     0     0 |   0.0   0.0 |   0.0   0.0 |     0     0 |  0 0 | ok
5n-0z-load70-calm-nofault         73  70 | 8232.7   16.2 |  17094     50 |     0     0 |   0.6   0.0 |   0.6   0.0 |   219     0 |  2 0 | FAIL p99, longest
5n-0z-load80-calm-nofault         82  80 | 19581.6  118.5 |  20000    291 |  4541     0 |   0.0   0.0 |   0.0   0.0 |   793     0 |  3 0 | FAIL p99, longest
5n-3z-load70-calm-nofault         73  69 | 15317.4  137.2 |  20000    429 |  1096     0 |  23.2   0.0 |  23.2   0.0 |   624     0 |  3 0 | FAIL p99, longest, short
3n-0z-load70-calm-nofault         69  69 |   28.2   16.6 |    162     60 |     0     0 |   0.0   0.0 |   0.0   0.0 |   105     0 |  1 0 | FAIL p99, longest
3n-0z-load80-calm-nofault         76  79 | 6008.2   78.0 |  12668    218 |     0     0 |   0.0   0.0 |   0.0   0.0 |   342     0 |  2 0 | FAIL p99, longest
9n-3z-load80-calm-nofault         81  81 | 17326.3  184.5 |  20000    428 |  3756     0 |  12.9   0.0 |  12.9   0.0 |   946     0 |  4 0 | FAIL p99, longest, short
3n-0z-light-stall60s-nofault       6   5 |    3.4    3.1 |    283    297 |     0     0 |  15.6   0.0 |  15.6   0.0 |   404     0 |  1 0 | FAIL short
5n-3z-light-stall60s-nofault       5   3 |    3.2    3.1 |    212    292 |     0     0 |   0.3   0.0 |   0.3   0.0 |   329     0 |  2 0 | ok
9n-3z-light-stall60s-nofault       4   2 |    3.1    3.1 |    124    277 |     0     0 |   0.0   0.0 |   0.0   0.0 |   252     0 |  2 0 | ok
3n-0z-light-stall10s-nofault       5   5 |   81.8   81.9 |    317    306 |     0     0 |  18.1   0.0 |  18.1   0.0 |   363     0 |  1 0 | FAIL short
5n-0z-light-stall10s-nofault       5   3 |   78.3   97.0 |    313    303 |     0     0 |   0.0   0.0 |   0.0   0.0 |   389     0 |  2 0 | ok
5n-3z-light-stall10s-nofault       5   3 |   61.1   87.1 |    313    304 |     0     0 |   4.7   0.0 |   4.7   0.0 |   379     0 |  2 0 | FAIL short
9n-3z-light-stall10s-nofault       4   2 |   90.5   99.8 |    290    300 |     0     0 |   8.7   0.0 |   8.7   0.0 |   532     0 |  4 0 | FAIL short
3n-0z-load50-stall10s-nofault     48  48 |  264.9  176.8 |    692    433 |     0     0 |  15.2   0.0 |  15.2   0.0 |   563     0 |  2 0 | FAIL p99, longest, short
5n-3z-load50-stall10s-nofault     57  48 | 2346.3  187.3 |   8124    457 |     0     0 |  23.5   0.0 |  23.5   0.0 |  1472     0 |  2 0 | FAIL p99, longest, short
3n-0z-load70-stall60s-nofault     67  69 | 8188.9   80.9 |  16615    431 |     0     0 |   5.9   0.0 |   5.9   0.0 |   675     0 |  2 0 | FAIL p99, longest, short
5n-0z-load70-stall60s-nofault     76  70 | 16696.5   36.8 |  20000    432 |   862     0 |   0.0   0.0 |   0.0   0.0 |   985     0 |  3 0 | FAIL p99, longest
5n-0z-load70-stall10s-nofault     71  70 | 17629.7  266.1 |  20000    540 |   630     0 |   1.2   0.0 |   1.2   0.0 |  1212     0 |  4 0 | FAIL p99, longest, short
5n-0z-load80-stall60s-nofault     79  79 | 13374.7  182.2 |  20000    474 |   285     0 |   0.0   0.0 |   0.0   0.0 |   893     0 |  3 0 | FAIL p99, longest
9n-0z-load70-stall60s-nofault     74  71 | 14590.5   36.1 |  19470    452 |     0     0 |   0.0   0.0 |   0.0   0.0 |  1014     3 |  4 0 | FAIL p99, longest
3n-0z-light-stall10s-frozen        5   5 |  112.7  178.9 |    416   1163 |     0     0 |  33.8  19.6 |  33.8  19.6 |   587   315 |  2 1 | FAIL short
5n-3z-light-stall60s-frozen        5   3 |    3.2    3.4 |    203   1010 |     0     0 |   7.1   6.3 |   7.1   6.3 |   485   207 |  3 1 | ok
3n-0z-load50-calm-frozen          50  49 |   10.6  185.5 |    132   1402 |     0     0 |  21.4  19.7 |  21.4  19.7 |   319   315 |  1 1 | FAIL short
5n-3z-load50-stall60s-frozen      56  51 | 4458.5 3289.1 |   6773   7080 |     0     0 |  26.3   7.0 |  26.3   7.0 |  1156   244 |  4 2 | FAIL p99, short
5n-0z-load70-calm-frozen          74  72 | 17689.1 1654.6 |  20000   3679 |  1458     0 |   0.0   0.0 |   0.0   0.0 |   929   252 |  3 1 | FAIL p99, longest
5n-0z-load80-calm-frozen          77  81 | 19839.4 5559.5 |  20000   9266 |  5006     0 |   0.8   0.0 |   0.8   0.0 |   713   215 |  3 1 | FAIL p99, longest
9n-3z-load70-calm-frozen          76  75 | 14334.3 6797.7 |  20000  13293 |  1202     0 |  16.5   0.0 |  16.5   0.0 |  1262   364 |  5 3 | FAIL p99, longest, short
3n-0z-light-calm-throttled         5   5 |    3.3   88.4 |     74     98 |     0     0 |   0.6   0.0 |   0.6   0.0 |   135     0 |  1 0 | ok
5n-3z-light-stall60s-throttled     5   3 |    3.4   85.7 |    203    434 |     0     0 |   0.2   0.0 |   0.2   0.0 |   419     0 |  2 0 | ok
5n-0z-load50-calm-throttled       52  52 | 1887.9  702.7 |   4196   4066 |     0     0 |   0.0   0.0 |   0.0   0.0 |   456   330 |  3 1 | FAIL p99
5n-0z-load70-calm-throttled       74  73 | 16174.1 2079.0 |  20000   4363 |   484     0 |   0.0   0.0 |   0.0   0.0 |   713   258 |  3 1 | FAIL p99, longest
9n-3z-load50-stall60s-throttled   59  51 | 2743.6  669.4 |   6766   3320 |     0     0 |  17.4   0.0 |  17.4   0.0 |  1858   159 |  5 1 | FAIL p99, longest, short
3n-0z-light-calm-slowdisk          5   5 |    3.3    3.3 |      6      4 |     0     0 |   0.0   0.0 |   0.0   0.0 |    90     0 |  1 0 | FAIL longest
9n-3z-light-stall10s-slowdisk      4   2 |   98.8  100.1 |    295    300 |     0     0 |  12.3   0.0 |  12.3   0.0 |   686     0 |  4 0 | FAIL short
3n-0z-load50-stall60s-slowdisk    49  48 | 1359.8   68.9 |   3345    399 |     0     0 |  12.1   0.0 |  12.1   0.0 |   584     0 |  2 0 | FAIL p99, longest, short
5n-3z-load50-calm-slowdisk        51  49 |   12.4    7.0 |    275     18 |     0     0 |   0.0   0.0 |   0.0   0.0 |   418     0 |  2 0 | FAIL p99, longest
5n-0z-load70-calm-slowdisk        74  70 | 10917.1   17.2 |  20000     58 |    35     0 |   0.0   0.0 |   0.0   0.0 |  1020     0 |  3 0 | FAIL p99, longest
```

The control is not still everywhere. Where a fault overloads the nodes that remain, it too has waits of seconds, and at times more than one node without writers.

`make sim-noisy`, with the same rule. The review had found up to 88%, 69 MB and 0.9 s with a harness of its own.

```
nodes zones | short % | over 50 ms % | failed | epochs | map MB | crash ms: median worst | shards stopped by a zone |
    3     0 |   91.60 |        0.157 |      0 |   6286 |   61.8 |              927  1351 |                        0 | FAIL short, map, crash
    3     3 |   91.60 |        0.157 |      0 |   6286 |   61.8 |              927  1351 |                        0 | FAIL short, map, crash
    5     0 |    1.13 |        0.084 |      0 |   6625 |   73.9 |               79   197 |                        0 | FAIL short, map
    5     3 |   77.29 |        0.085 |      0 |   6403 |   70.1 |               70   196 |                        3 | FAIL short, map, zone
    9     0 |    0.37 |        0.116 |      0 |   6492 |   73.0 |               75   207 |                        0 | FAIL map
    9     3 |   10.72 |        0.117 |      0 |   6503 |   72.8 |               74   134 |                        0 | FAIL short, map
```
