# `backup --data` set aside all that a directory without an identity had

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** The command failed for want of a map, and left the directory with a new identity and its files under other names.

**Cause.** It opens a directory as a node does, and refused only an empty one.

**Fix.** It refuses any that has no identity file.

**Test.** `TestABackupLeavesADirectoryWithoutAnIdentityAsItIs`.

**Cost.** None.
