# A Python event loop that takes a second a turn loses leases

**Open.** Rank 210: A Python program whose event loop is blocked for about a second in every turn can lose a lease of 10 s when nodes restart. Run blocking work in a thread, or give the lease a longer TTL or a linger.

**How it showed.** Eight holders each slept for a second in every turn of their loops, while three nodes restarted in turn. Two had lost their leases within 19 s.

**Cause.** The package renews on the program's own loop, and each step of a call or a dial takes a turn. Finding that a node has gone, dialling another and renewing there can take more turns than the TTL has seconds. [Batching and a second connection](../package-renewals.md) made it rarer.

**What was considered.** Nothing more was built. Renewals could run on a thread of their own, with a loop and connections of their own. That would also keep the lease of a program whose loop has hung for good, which is what a lease is meant to detect, so the thread would have to watch the loop too.

**Test.** `make test-open BUGS=slow-python-loop` expects [the script](../../test/open/testdata/clients/slow-python-loop-loses-a-lease.py) to fail.
