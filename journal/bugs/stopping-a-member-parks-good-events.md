# Stopping a member parked good events

**Fixed.** As for [Ctrl-C](ctrl-c-skips-the-rest-of-a-batch.md). If COMMAND dies of SIGINT or SIGTERM, the member also waits a second for its own signal before it blames an event.

**How it showed.** An independent test of groups found it. With `--park-after 1`, 60 stops of the whole process group parked five events.

**Cause.** The member could see COMMAND's death before its own signal.

**Cost.** A second for each real failure of that kind.

**Test.** `TestACommandThatIsSignalledTooNeitherAcknowledgesNorFails`.
