# CI runs in lanes, each on its own cores

CI took 35 minutes on 32 cores, and most of the cores were idle for most of that time. It ran six stages in turn, and the mutants one after the other.
The target was ten minutes with no check weaker, and 90 minutes on two cores. A false failure costs more than a slow run.

## What each change gains

| change | before | after |
| --- | --- | --- |
| A mutant that a story has caught plays no seeds. They decided nothing. | 276 s of CPU for mutant 8h | 3 s |
| One mutant on each core, each with at most six workers | not timed alone | 81 s and 1,260 s of CPU for all, on 32 shared cores |
| The same for `make heuristics` | not timed | 100 s and 1,620 s of CPU for 125 |
| Four lanes | 1,493 s, the sum of run A's stages | 592 s |
| 13 of the tools' tests run in parallel, and grpcurl is built beforehand | 113 s on four cores | 51 s on six |
| 11 more tests of `./test` run in parallel | not timed alone | |
| The simulator's slow packages run together | 232 s, with four of ten cores busy | not timed on a quiet machine |

## The stages

**No run had the machine to itself.** Other builds and simulations ran on the same cores throughout, so the elapsed times are upper bounds. Runs A and B began with an empty build cache.
Run A had a load average of up to 150, and its lint stopped at a finding. Run B had one of up to 420, and about half as many mutants again.

| stage | cores | run A: s | s of CPU | run B: s | s of CPU | two cores: s | s of CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| compile | 32 | 93 | 679 | 108 | 606 | | |
| test | 8 | 199 | 715 | 541 | 733 | 336 | 454 |
| slow-others | 8 | 145 | 197 | 165 | 198 | 146 | 101 |
| race | 8 | 289 | 1,563 | 496 | 2,003 | 864 | 1,494 |
| slow-test | 6 | 227 | 257 | 253 | 228 | 307 | 216 |
| tools | 6 | 51 | 42 | 49 | 40 | 53 | 33 |
| lint | 10, then 6 | 33 | 157 | 145 | 280 | 36 | 68 |
| lint-scripts | 10, then 6 | 1 | 1 | 1 | 1 | | |
| mutants | 10 | 141 | 977 | 463 | 2,091 | | |
| slow-sim | 10 | 232 | 927 | 260 | 1,158 | | |
| seeds (3,200) | 10 | 86 | 648 | 208 | 870 | | |
| in all | | 592 | 6,163 | 1,040 | 8,208 | | |

On two cores only the stages with real processes, and lint, were run, with a warm cache. Adding half of run B's CPU time for the rest gives an estimate of 65 minutes.

Neither whole run passed. The failures came from changes that were under way: a lint finding, routes that were missing, a mutant that didn't compile, a test that knew an old format, and one that didn't wait for its nodes to listen.
In run B, `TestADrainThatIsCalledOffSaysSo` also failed, when a starved voter was suspected for 158 ms.

## Options

- **Everything at once, on all cores.** Not tried: tests of real clusters fail when they are starved, as that one shows. Lanes leave cores idle, and that is the price.
- **Compiling within each lane.** With a half-warm cache, the race stage spent about 90 of its 341 s compiling, beside the first clusters. So one stage compiles first, on every core.
- **Splitting `make test` between two lanes**, to keep the stories off the clusters' cores. CI would then never run the command that users run. The simulator's tests run at a lower priority instead, which helps users too.
- **Nice 19 for those.** A wrong guess. In run B the stories got 276 s of CPU in 478 s, and came near `go test`'s timeout of ten minutes. They now run at nice 10.
- **Replacing sleeps by conditions, and starting the longest packages first.** Not done. Most sleeps wait for something not to happen, and belong to a fault test's timing. The few others would save seconds.
- **More seeds.** CI plays 100 for each core, from 1,001 on. They are fixed, so a commit that passes once passes again.
- **The audit.** Left out. Its load is random, and its one trial failed through an error in its own checker, after 537 s on two cores. Add it once it has passed many times in a row.
- **`make heuristics`.** Left out, since it would add nearly three minutes to the longest lane.

## Later: false failures

A review of 0.4.0 ran the tests on crowded cores, and traced their false failures to the tests themselves.

| cause | change |
| --- | --- |
| One context of 60 s covered a whole test, in 35 places. Two tests used it up, though every call was answered. | Each call has its own deadline. |
| Nine tests started a cluster and then queued parallel subtests, which frees the parent's slot. With `-parallel 2` the review counted 12 clusters and 38 nodes. | Those subtests run in turn. |
| Tests with leases of a second or two shared their cores with the compiler and with other clusters. | Fifteen of them run one at a time in a fifth lane, with and without the race detector. |
| Each package built its own binary, and the upgrade test built 0.4.0 beside running clusters. | The compile stage builds the two binaries, and fills the cache for 0.4.0. |
| Plain repetition found nothing in 67,741 runs, while injected pauses found 17 failures. | The injector is committed, as `lab/cmd/tideline-stall`. |

No test is retried, and no bound on the product was loosened.

At 783e760e the stages took these seconds, with little else on the machine. The seeds now follow the race detector, since the mutants alone had become the longest stage.

| compile | test | packages | slow-others | race | open | seeds | slow-test | tools | timed | lint | mutants | slow-sim |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 73 | 362 | 269 | 142 | 693 | 39 | 192 | 423 | 109 | 200 | 68 | 747 | about 330 |

That is about 18 minutes, and the aim is 15. The 250 mutants take 7,300 s of CPU and the race detector 4,600, so no other split of 32 cores gets there. An earlier run, beside seven other builds, starved two tests of a node's memory into failing. Both now wait where they had given up.

## Later: the mutants filled the disk

One run of CI failed with "no space left on device" after about 300 mutants. Each recompiles everything that imports the edited package, and Go's build cache keeps those objects for five days. We had seen the disk fill on our own machine, emptied the cache by hand, and missed that CI would meet the same.

Each mutant now builds in a cache of its own, which starts as symbolic links to the entries of the user's, and is removed when the mutant has been judged. A new empty cache for the whole run would have had to compile the libraries again, and would still have grown.

With that, a run with an empty cache took 27 minutes on 32 cores, and the disk grew by 11 GB at most.
