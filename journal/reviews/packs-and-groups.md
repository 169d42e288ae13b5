# Packs and consumer groups: an independent review

A model that wrote none of the code read it, and then ran faults on real processes, on three cores of a busy machine.

## Bugs in packs

| bug | found by |
| --- | --- |
| [A twice damaged pack hid events](../bugs/directory-from-a-pack-with-new-damage.md) | reading |
| [A bad inode at `packs/tables` stopped the node](../bugs/bad-inode-of-the-tables-folder.md) | a test of the store |
| [Repair of damaged packs took minutes](../bugs/repair-of-a-damaged-pack-took-minutes.md) | the audit |
