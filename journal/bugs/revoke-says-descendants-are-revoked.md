# A revocation named descendants as revoked, and they worked on

**How it showed.** An independent check of every promise cut off two voters while `token revoke --descendants revoke` waited. At the heal, the token's own expiry, or an earlier `--descendants keep`, was committed first. The command exited 0, and listed the child as revoked.

**Cause.** The client was done once the token's serial had gone.

**Fix.** It goes on to revoke each descendant that it has seen and that is still listed, with that one's own. One that the token made after the client's last look stays, and is not named.

**Test.** `TestDescendantsAreRevokedThoughARivalRevocationHasKeptThem` failed before.
