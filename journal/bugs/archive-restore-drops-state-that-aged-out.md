# A restore from the archive dropped state whose records had expired before their upload

**Fixed.** A node saves a snapshot before an upload if a floor has passed its last one. An upload ends before any record that was removed after that snapshot's checkpoint. A salvage reports each removed record that its replay needs as a loss, from directories too.

**How it showed.** An independent test of the operator's tools set a short retention, or a quota that trims. With exit 0, a value was old, a group was gone, a trimmed event was back and a deposed holder's append was stored.

**Cause.** An upload reads the disk after it has been thinned. The snapshot could be an hour old, and the replay passed over stubs and holes.

**Cost.** Where floors overtake the uploads, a snapshot goes with each. An earlier release's archive with such packs restores only by way of `backup --from-archive`, since a stub doesn't say whether its event raised a fence.

**Tests.** `TestTheArchiveHasTheEffectsOfRecordsThatExpiredBeforeTheirUpload` and `TestAnUploadTakesNothingThatExpiredSinceItsSnapshot`.
