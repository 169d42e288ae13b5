# A quota that trims could fail every backup

**Found by** an independent test of backups and restores.

**How it showed.** Three of three slow backups said that retention had overtaken them, if the quota was the default namespace's, or a nested namespace had once been removed.

**Cause.** A lone namespace's floor is the horizon, and any rise of that counted as retention. A removed namespace keeps a floor of its own, and no namespace had exactly that prefix.

**Fix.** A horizon that only quotas can have raised is treated as their floors are: the earlier events are void, and the backup goes on to a later moment. A floor belongs to the namespace that encloses it. What was void also stays so if the quota is lifted meanwhile. The format is the same.

**Cost.** None.

**Test.** `TestAQuotaFailsNoBackupWhicheverFloorItRaises`.
