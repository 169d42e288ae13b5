# COMMAND's children worked on beside the next member

**Fixed.** The supervisor of `lock` runs each batch, and stops all of COMMAND's descendants. The second way to run a command is gone.

**How it showed.** The manual admitted it. An independent test of clients' records cut a member off, and saw a child work on beside the stream's next member.

**Cause.** Only COMMAND itself was killed.

**Cost.** Whatever COMMAND leaves running is stopped if it fails, and [waited for](batch-acknowledged-though-its-writer-is-killed.md) if it succeeds.

**Test.** `TestACommandsChildrenStopWithItsConsumer`.
