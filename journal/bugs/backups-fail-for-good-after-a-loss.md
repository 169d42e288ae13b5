# After an accepted loss, every backup said that retention had overtaken it

**Found by** an independent test of the operator's tools.

**How it showed.** Three of three backups of an idle cluster were incomplete.

**Cause.** A shard that began with a loss gave no floors, so every stub seemed to be of an event that had only just aged out.

**Fix.** The first read goes on past losses.

**Test.** `TestABackupThatMeetsALossFailsUntilThatIsAccepted`, whose shard now has such a stub. The tester's script now needs `confirm-recovery --yes` after `accept-loss`, since [no streams are listed until then](../doubt-after-a-loss.md). With that step it passes.

**Cost.** None.

**An independent check of the adapted script** finds it as strict. It adds that one command, and its verdict is unchanged. On a2e46cfa it still shows the bug, with three failed backups. Here all three succeed, and its control passes on both. Like the original, it would pass if only one did.
