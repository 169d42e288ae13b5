# The failover grew longer, probably by the new pacing

**Problem.** After one day's changes, the longest wait in `silent.json` was [111 to 176 ms, against 94 to 102 for 0.4.0's nodes](pacing-by-need.md#at-full-load).

**Result.** **The new pacing is the likely cause, but that is not proved, and nothing was changed.** With all three of its parts off, the wait and the calm tail were like 0.4.0's.
The host was noisy: only two runs of the unchanged code lost under half a core to it, and 0.4.0's own waits ranged from 114 to 194 ms. We did not find which part matters. Undoing all three would give up their gains at smaller loads.

## How it was measured

The switches and `trial.py` are at 65a48650. The load is all of `silent.json`'s, on a virtual machine of 32 threads, with 6 s of warm-up, 5 s measured, and the fault at 3.5 s. Variants ran in turn, under the same clients, on two machines.
"Old pacing" has no help from the protocol thread, socket rounds by the clock, and the old gap and stretch. "All off" also has no spacing, no zeros ahead of the log, and 1.5 s for `DeadAfter`.

Each run is given as its longest wait, its calm p50 / p99 in ms, and the cores stolen. Servers took 9.0 to 10.5 cores.

| variant | up to 0.5 stolen | 0.5 to 1 | more | median wait and p99, up to 1 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 114, 12.8 / 29, 0.05; 194, 16.9 / 39, 0.08; 174, 14.3 / 28, 0.22; 148, 14.8 / 35, 0.32; 116, 12.5 / 26, 0.41 | 120, 13.9 / 30, 0.62; 159, 16.4 / 37, 0.94 | 181, 24.2 / 56, 2.9; 228, 31.5 / 82, 4.9 | 148, 30 |
| unchanged | 155, 12.8 / 38, 0.16; 214, 13.2 / 50, 0.33 | 252, 15.6 / 50, 0.53; 185, 11.2 / 37, 0.76; 141, 14.4 / 64, 0.96 | 129, 15.2 / 50, 1.8; 204, 20.1 / 54, 1.9; 235, 21.9 / 61, 2.6; 445, 25.6 / 103, 3.8 | 185, 50 |
| no spacing | | 193, 12.3 / 36, 0.54; 171, 11.9 / 44, 0.66 | 152, 19.2 / 77, 1.6 | 182, 40 |
| old pacing | 118, 11.1 / 25, 0.07; 110, 11.4 / 26, 0.10; 132, 12.0 / 28, 0.26; 165, 13.5 / 36, 0.36; 146, 11.7 / 35, 0.44 | 168, 16.2 / 43, 0.67; 144, 12.5 / 39, 0.69 | 299, 16.7 / 42, 2.2 | 144, 35 |
| all off | 149, 11.3 / 27, 0.07; 133, 14.5 / 36, 0.49 | | 172, 14.8 / 34, 1.2 | 141, 32 |

## The suspects

| suspect | evidence |
| --- | --- |
| `DeadAfter` | Not the cause. In all 32 runs the longest wait began within 81 ms of the fault, and ended before 650 ms. |
| The exchange's spacing | Not the main cause. The wait of 214 ms had a spacing of 0 in every sample, and switching it off did not help. It reached 32 ms in the run of 252 ms, and may add to a bad one. |
| Zeros ahead of the log | No sign. "All off" is no better than "old pacing". |
| The bulk budget | Not switched off. "Old pacing" has it, and is like 0.4.0. |
| The new pacing | Likely. But its runs also lost more to the host, and we don't know whether its polling causes that. |

## A trial that failed

For more samples, dd483c8e isolated the busiest node three times in a run, for 400 ms each and 3.5 s apart. Later faults were often suspected only after about 490 ms, and then gave waits of 690 to 1,160 ms, on 0.4.0's nodes too. We did not look into why.
Nine of the eleven runs lost over half a core. In the first fault, the last held append was acknowledged after so many ms (cores stolen):

| variant | runs |
| --- | --- |
| 0.4.0 | 156 (0.17), 159 (0.77), 207 (2.7) |
| unchanged | 166 (0.18), 349 (2.1), 293 (2.7) |
| no help | 188 (2.1), 181 (2.3), 275 (2.7) |
| old pacing | 178 (1.5), 326 (3.5) |

**Next:** on a quiet host, run `python3 trial.py 600 main H HR HRG old` at 65a48650, with 0.4.0's binary as `../start/tideline`. H turns off the help, R restores the old rounds, and G the old gap.

**Decision.** The new pacing was taken out on this evidence, whole, since its parts had not been told apart.

## After it was taken out

`silent.json` with `--no-stamps`, at ebc8c68c and with 0.4.0's nodes in turn, under the same clients. Two machines ran six pairs each, after a pair for warming up. No run broke a promise.

The second machine was mostly quiet. These are the medians and ranges of the four runs of each build that lost under half a core:

| nodes | longest append wait, ms | calm p50, ms | calm p99, ms | server cores |
| --- | --- | --- | --- | --- |
| 0.4.0 | 105 (89 to 138) | 13.8 (11.2 to 14.7) | 29 (23 to 32) | 9.7 |
| ebc8c68c | 105 (83 to 160) | 11.2 (10.1 to 14.0) | 24 (22 to 38) | 9.7 |

Its other runs had longest waits of 198 and 266 ms for 0.4.0, and 191 and 252 for the new nodes.

The first machine was too slow for the load, even when nothing was stolen. Each cell has the longest wait and the calm p99 in ms, and the cores stolen:

| nodes | runs |
| --- | --- |
| 0.4.0 | 253, 89 (0.2); 323, 93 (0.2); 379, 116 (2.0); 2,146, 1,035 (1.7); 5,508, 3,934 (3.6); 9,705, 7,119 (6.3) |
| ebc8c68c | 577, 233 (0.1); 690, 162 (1.0); 834, 261 (1.8); 904, 281 (1.2); 947, 292 (2.5); 3,260, 965 (3.8) |

**So where CPU is only just short, the new nodes wait two to three times as long, and where it is very short they wait less.** They sent fewer segments there, so [the spacing](exchanges.md) was on, and is the likely cause of both. It saves packets, and on that machine those were not what was scarce. Any spacing also switched off the pacing of turns, which is [mended](exchanges.md#a-smaller-spacing-for-the-cpu-which-lost), but whether that ends this loss is not shown. A smaller spacing for the CPU did harm elsewhere.
