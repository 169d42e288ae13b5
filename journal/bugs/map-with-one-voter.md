# A rebuilder whose disk went back to the moment of the rebuild elected itself, and panicked

**Cause.** A rebuilt map had one voter until others were promoted. A node that restarted with that map asked nobody. The model had no such map. With one, `flaw/one-voter` loses a commit in 7 steps.

**Fix.** The empty disks are members of the rebuilt map itself, and it has three voters, or two if there are only two members.

**Test.** `TestTheRebuilderSurvivesADiskFromTheMomentOfTheRebuild`.

**Cost.** The new store has a leader only once a second voter has taken up the map.
