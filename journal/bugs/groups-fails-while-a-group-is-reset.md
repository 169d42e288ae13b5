# Listing groups failed if one was reset or deleted meanwhile

**Fixed.** If a group's generation ends while its lag is asked for, the client looks the group up again. A deleted one is left out of a list. A conflict for the same generation twice is still returned.

**Found by** an independent test of the clients.

**How it showed.** With one of four groups being reset in a loop, 20 of 200 runs of `tideline groups` listed nothing, and said "the condition does not hold". Now none does. gRPC and HTTP use the same code. No answer was wrong.

**Cause.** The lag is asked for by generation, which conflicts once that has ended. Only a group that was gone before its look-up was excused.

**Cost.** Such a listing asks for that group again.

**Test.** `TestGroupsAreListedThoughOneIsResetOrDeletedMeanwhile`.
