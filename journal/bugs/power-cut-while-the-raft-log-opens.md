# A power cut during a start could make the Raft log look damaged

**Fixed.** The directory is now synced before Pebble makes a marker.

**How it showed.** The test that cuts the power at each step of packing also cuts it during a start, and failed about once in five runs. The node reported damage to its Raft log, which it would have had to get again from the others.

**Cause.** Pebble writes a new manifest as it opens, and then a marker that names it. One sync covers both names. A file system that doesn't keep a directory's changes in order can keep the marker alone.

**Test.** `TestAPowerCutAtAnyStepOfPackingLosesNothing`.
