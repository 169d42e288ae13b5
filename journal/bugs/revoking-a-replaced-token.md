# `token revoke` said that a token was revoked while a newer one of its name worked

**How it showed.** Independent testers of the operator's tools and of the clients both found it. A token was revoked and created again while one node was cut off. An operator on that node's side then revoked it by name, and the partition healed during the call. The command succeeded, and every node went on taking the token.

**Cause.** The client took the serial from the first nodes that answered, and succeeded once that serial was gone.

**Fix.** If a newer token has the name, the outcome is unknown, and the message says to repeat the call. It doesn't revoke that one unasked, since it may be the replacement that somebody has just made. When half the nodes or more don't answer, "no token named" now says that the others may be behind. `token list` still gives what the nodes that answer know.

**Cost.** A revocation fails if its name is taken again before it returns.

**Test.** `TestARevocationFailsIfANewerTokenHasTheName` failed before. The tester's script now gets that error.
