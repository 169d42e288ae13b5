# A package's member forgot a failure and its delay when it resumed

**Found by** a review of the known bugs of groups.

**How it showed.** If a node died just after it had answered the `Acknowledge` of a failure, that could go uncounted, and the event came again without its delay.

**Cause.** A resume named only the batches of which something was handled, and no failure.

**Fix.** It has each stream's last failure too, in `Acknowledged.failure`. A batch that failed at its first event is kept beside the last one with progress, since a receipt of 0.5.0 doesn't say what came before it.

**Cost.** Failures' texts count towards the 512 KiB of receipts that a member keeps.

**Test.** "a resume has each stream's last progress, and the failure after it", in each package's own tests.
