# A test of a full node needed a fast machine under the race detector

**How it showed.** A run of CI found it. `TestAFullNodeTakesRoomBackFromForwardedWatches` timed out once in `make race`, at a load average of 160, while a token's subscriptions were being answered.

**Cause.** The test makes 65,536 subscriptions, 16,384 for each token, and gave each token a minute. Under the detector it takes 18 s of CPU on idle cores, and about 45 s on crowded ones, where the standing subscriptions' progress marks add to it. Nothing was lost, refused or asked for twice. Each thousand was answered within a few seconds, only at the pace that the CPU allowed:

| busy loops on its three cores | seconds for each token |
| --- | --- |
| 0 | about 2 |
| 18 | 9, 16, 22, 21 |
| 40 | 5, 38, 38, 57 |
| 64, and a second cluster | 25, 42, 42, and the timeout with 15,222 taken |

**Fix.** Under the detector, the minute begins again whenever more subscriptions have been taken. Without the detector each token has one minute, as before. The workload and what the test wants are unchanged, and so is the system.

**Test.** The same. Side by side in the run with 64 busy loops, the old test failed at the same line as in `make race`, and the new one passed in 203 s.
