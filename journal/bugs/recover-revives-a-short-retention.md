# A recovery brought back a short retention, which deleted events

**Fixed.** After a recovery, no retention or limit drops an event until `tideline confirm-recovery --yes`.

**How it showed.** An independent check of the promises changed a retention from 20 s to for ever while one node was down, and recovered from that node. Three of three events were deleted, with no warning.

**Cause.** The new history took the surviving map's namespaces for current. A quota that trims, and `--max-bytes`, could do the same.

**Fix.** [The history begins with a pin that only an operator releases.](../confirming-a-recovery.md)

**Cost.** One more step in the runbook. Until it is taken the disks fill, a namespace that trims can pass its quota, and `--max-bytes` refuses events. Events then stay longer by as long as it took. The simulator's operator now takes the step too: without it, seed 1040 stayed at its `--max-bytes`.

**Tests.** `TestStaleSettingsDropNoEventUntilTheRecoveryIsConfirmed` and `TestALateConfirmationDoesNotCoverTheNextRecovery`.
