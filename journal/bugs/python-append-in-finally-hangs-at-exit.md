# A Python program never exits if a task appends while `asyncio.run` ends

**Open.** Rank 323: If a Python task or handler awaits an append in its `finally` while `asyncio.run` cancels it, the append neither ends nor times out, and the program never exits. Cancel and await such tasks before your main function returns.

**Found by** an independent test of the clients.

**How it shows.** With a timeout of 3 s, the program still ran 40 s after its main function had returned. A member whose handler hangs so doesn't leave. Nothing that was acknowledged is lost.

**Cause.** `asyncio.run` cancels every task at once, and then waits for them all. Among them are `_roam` and `_sweep` in `_cluster.py`, so nothing is left to send the append or to expire it.

**What could be done.** When `_sweep` ends, fail what is pending as `close` does, and refuse later appends.

**What was tried.** Nothing yet.

**Test.** `make test-open BUGS=python-append-in-finally` is expected to fail.
