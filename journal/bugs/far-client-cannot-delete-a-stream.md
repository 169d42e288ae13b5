# A far client could not delete a stream in use

**Fixed.** A repeat within 1.6 s begins the pause, which lasts for as long as the repeat took to come, and 0.4 s more.

**How it showed.** An independent test of the fixes for late requests found it. With ten appends a second and a round trip of 0.45 s, `tideline delete` ended at its deadline.

**Cause.** The pause began only at a second refusal within 0.4 s, and lasted only as long.

**Cost.** A far caller that dies holds up the stream's producers for up to 2 s, in place of 0.4 s. Beyond a round trip of 1.6 s, a deletion still starves.

**Test.** `TestAGatewaysFarCallerReplacesWhatIsBusy` and `TestAPauseCoversTheNextAttemptAndHalfOfTheTimeAtMost`.
