# `tideline read --after` skipped trimmed events, and exited 0

**How it showed.** Of a, b and c, a read after a printed c and succeeded. Only standard error said "resync".

**Cause.** The command failed for a loss, but went on past retention, also between two pages.

**Fix.** It fails for any gap, and names the cursor to go on from.

**Test.** `TestRetentionOvertakesACursor`. It demanded the resync and success. It now demands the failure, and that a read from the cursor that it names succeeds.

**Cost.** A script that relied on the skip must pass that cursor. `read --json` no longer prints a line of type `resync`.
