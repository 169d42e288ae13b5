# `backup --data` obeyed an unsure deletion of a value

**Found by** an independent test of [the same fix for `recover`](unsure-deletion-of-a-value-has-no-mark.md).

**How it showed.** The backup named the key in a warning, and lacked its acknowledged value.

**Cause.** Only the node left such a deletion out.

**Fix.** The code that both use to apply records does.

**Test.** `TestAValueWhoseDeletionIsUnsureIsKeptAndNamed`.

**Cost.** A deletion that was acknowledged but is unsure must be repeated after the restore.
