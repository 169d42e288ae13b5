# A replica that was behind crashed on a record from the archive

**How it showed.** The simulator, seed 930009607, broke the invariant that a record is indexed under its own epoch.

**Cause.** No peer gave the replica a checkpoint, so it went on with the log. The map had meanwhile forgotten those epochs. The disks then give no records, but the archive does.

**Fix.** Such a record is treated as a removed one is: the replica asks for a checkpoint again.

**Test.** `TestAReplicaThatGetsNoCheckpointReplaysNoForgottenEpochFromTheArchive`.
