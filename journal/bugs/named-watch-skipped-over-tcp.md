# A named watch whose output was a TCP socket skipped events

**Superseded** by [acknowledged batches](../acknowledged-batches.md).

**How it showed.** An independent tester of the clients found it. A consumer took 4 of 100 events and crashed, and the next run began with 101, in 3 of 3 runs.

**Cause.** A write to any socket but a Unix one counted as handled.

**Fix.** TCP does not show what its reader has taken, so `--name` is refused on a network socket. The error says to use `--json` and `--after`.

**Cost.** Such a command now exits 2. Outside Linux, where pipes are not followed either, it is not refused.

**Test.** `TestANamedWatchRefusesANetworkSocket`.
