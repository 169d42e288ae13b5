# Holders that are cut off with a node for longer than `--away-after` lose their leases

**Open.**

**How it showed.** In a check from outside with `--away-after 20s`, the clients were cut off with one node of five for a minute, and kept trying. All 378 leases expired, after about 35 s. With the default of five minutes, the same cut cost none.

**Cause.** The writer [holds the leases that fall silent with a node](bug-holders-cut-off-together.md), but only until that node is marked away. It sees the same whether the node and those holders are cut off or dead.

**What was tried.** No code. The hold could last until the node is back or removed. The holders that died with a machine would then stay listed, and keep their locks, until an operator acted, which breaks the promise that a silent lease goes in the end. No rule keeps both promises, and `--away-after` is where the operator draws the line.

**Test.** `TestHoldersThatStayCutOffWithANodeKeepTheirLeases`, which is expected to fail.
