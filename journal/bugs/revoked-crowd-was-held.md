# The leases of a revoked token were held as a crowd

**How it showed.** An independent tester of the registry found it. A token with twelve holders was revoked. A minute later their leases, with a TTL of 2 s, were still listed for `mass_silence`.

**Cause.** Clients that are turned away all fall silent together, like a rack that is cut off.

**Fix.** There is no such hold if no token is left of the families that registered a lease and last renewed it (`registry/evidence.go`).

**Cost.** A holder must have its new token within its TTL, however many others there are. The hold remains, with the warning and within `--away-after`, if the family has another token, or the writer has not itself taken a renewal of the lease. It can't know then that the holder has not gone on with another family's token.

**Test.** `TestASilentCrowdIsNotHeldIfItsTenantIsRevoked`.
