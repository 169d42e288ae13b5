# A thief of an admin's token could put its own tokens beyond that token's revocation

**How it showed.** A review of authority found it. The thief made a token, revoked the stolen one with `--descendants keep`, and gave a new token its name. The owner's `token revoke NAME --descendants revoke` then succeeded, and the thief's token went on.

**Cause.** `keep` hands the descendants to the revoked token's maker, and any of them could ask for that.

**Fix.** A node refuses `keep` from the token itself and from its descendants. So every token that a thief makes descends from the stolen one until somebody else decides otherwise. Having each token remember its makers' names was not built: the list has no bound, and whoever took such a name could revoke tokens beyond its rights.

**Cost.** An admin that has made tokens can't rotate its own. That takes another admin's token, or a node's certificate. The rule holds once every node runs this release, and needs no cluster version.

**Test.** `TestAThiefCannotRotateAStolenTokenAway`.
