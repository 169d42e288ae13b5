# `archive finish` passed an archive with a damaged pack

**Found by** an independent test of the operator's tools.

**How it showed.** One pack had a changed byte, or was missing, while three disks had its records. The command said that the archive had all that the cluster had. The cluster was retired, and the restore lacked those events.

**Cause.** A pack is read back once, after its upload. Only evicted packs were scrubbed, and the finish looked only at where the archive ends.

**Fix.** Once the writes have stopped, each shard's writer reads every pack whose records the disks still have, before it says where its writes end. Damage is mended from the disks as usual (`history/finish.go`). The scrub reads every pack too, since a disaster leaves no time for a finish.

**Cost.** A finish downloads that part of the archive once, while writes are refused. Without `--local` that is all of it. The same part is also downloaded once in each `--scrub-period`.

**Tests.** `TestAFinishMendsThePacksThatWereDamagedSinceTheirUpload` and `TestTheScrubMendsAPackThatTheDisksStillHave`.
