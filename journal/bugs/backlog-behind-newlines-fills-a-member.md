# Without `--json`, about 1 MiB of events behind events with line breaks stops all the other streams of a `consume` with a COMMAND. Give `--json`

**Open.** Rank 372: Without `--json`, about 1 MiB of events behind events with line breaks stops all the other streams of a `consume` with a COMMAND. Give `--json`.

**How it showed.** A test of a fix to `consume` showed it on real nodes, with [this script](../../test/open/testdata/members/backlog-behind-newlines-fills-a-member.py).

**Cause.** A stream that waits keeps its share of the member's buffer, which only a failure frees.

**Test.** `make test-open BUGS=backlog-behind-newlines-fills-a-member` expects the script to fail.
