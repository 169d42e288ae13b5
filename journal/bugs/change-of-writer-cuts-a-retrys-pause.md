# A change of writer cut short the pause before a failed event's next try

**Fixed.** Each replica notes when it applied a failure, and a new writer waits out what is left of the pause.

**How it showed.** An independent check of promise 126 twice saw the eighth retry come after 0.12 s, where 12.8 s was due. With `--park-after`, an event could be parked that much sooner.

**Cause.** The count of failures was saved, but the pause was only in the writer's memory. A new cluster evens out its writers about 14 s after it starts, which was just after the eighth failure.

**Other ways.** To begin the whole pause again would never retry an event while writers change more often than that. To save a time would take a new format, and trust in two machines' clocks.

**Cost.** 8 bytes for each saved backlog. A node that was down applies the failure late, so as the writer it may wait up to one pause too long. A failure whose record is lost with its writer has no pause, and nor has the retry of a parked event, whose failures are not saved.

**Test.** `TestAChangeOfWriterNeitherCutsNorLengthensThePauseAfterAFailure`.
