# `kv get` added a newline to a value

**How it showed.** An independent test of the commands piped a value out, and got one byte more than it had put.

**Cause.** It was printed as a line.

**Fix.** The newline is added only at a terminal.

**Cost.** A script that needs a line must add one.

**Test.** `TestKVGetAddsNothingToAValue`.
