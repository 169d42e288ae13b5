# A clone of running machines went unnoticed while it uploaded in step with its original

**Found by** an independent review of the docs and the journal.

**How it showed.** In a story, the two each uploaded one pack under the same number. The clone then deleted packs that the original needed.

**Cause.** A clone showed only by a change that the cluster had yet to reach. Any other pack that no volume named passed for a rival's upload of the same records.

**Fix.** Such a pack is deleted only once each of its records has been found in a named pack, or has been removed. One with other records ends the era, and that collection deletes nothing. [A clone whose original has uploaded nothing](clone-of-running-machines-deletes-objects.md) still can't be told.

**Test.** `TestACloneThatUploadsInStepWithItsOriginalFindsIt`.

**Cost.** Each replaced pack is downloaded before it is deleted. The other's pack stays until its offsets have expired, since `archive discard` can't tell it from the cluster's own.
