# A restore overwrote the values of a cluster in use

**Found by** an independent test of restores.

**How it showed.** A second restore put a key back to its old value, with exit 0.

**Cause.** The check of the target looked only for retained events.

**Fix.** It also refuses values, fences, groups, deletions and a history that has aged out. Values are put only if absent.

**Test.** `TestARestoreRefusesAClusterWithAnyClientsData`.

**Cost.** A cluster whose only records were registrations is refused too, once some have aged out.
