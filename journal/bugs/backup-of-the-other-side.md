# After a split, backups of both sides were of the same side

**How it showed.** An independent tester of the operator's tools found it. After [a rebuild beside a sound store](rebuild-beside-a-sound-store.md), the documents say to back up both sides. With the network mended, a backup of the sound side's addresses succeeded, and held the rebuilt side's events.

**Cause.** The command took the node with the newest map, among all that it could find from `--addr`.

**Fix.** It refuses when the nodes that answer are not all of one cluster, by the test that status uses, and says to stop one side.

**Cost.** It also refuses while `--addr` has a node of another cluster, or one that was removed and still runs.

**Test.** `TestABackupIsNotMadeOfWhicheverClusterAnswersFirst` failed before. The tester's script is now refused for the sound side.
