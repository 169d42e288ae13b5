# A killed upload kept deleted events in a directory for ten minutes

**How it showed.** [The last check of the promises](../reviews/the-promises-at-ac492701.md) found it, in an upgrade under faults. If a node was killed while it uploaded to an archive in a directory, events that were then deleted stayed there in a temporary file. That was longer than promised if `--pack-after` was under 50 s. No reader saw them. A script that kills a node in an upload showed it in two runs of two, and at a2e46cfa too.

**Cause.** A listing removed a temporary file only once it was ten minutes old, whatever `--pack-after` was.

**Fix.** A temporary file has its object's name, which says for which change of the archive it was written. A collection removes it once that change is over or its records have expired, so no later than it would delete the finished object. It spares what it spares of objects: a copy's, and what a hold covers.

An age that followed `--pack-after` was the other way. It would have removed a slow upload's file under it, again and again, and trusted a file server's clock to the second.

**Cost.** Each collection reads the names in its folder once more. Snapshots' temporary files, which hold no events, still go after ten minutes.

**Test.** `TestACollectionRemovesTheUploadsThatNoChangeCanName` failed before. It replaces a test that wanted the shorter age.
