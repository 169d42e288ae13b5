# A lease's update undid fields that it left out

**How it showed.** An independent test of the packages lost the answers to an update of the endpoint. The next update, of the metadata, put the old endpoint back.

**Cause.** Fields that were left out came from the last acknowledged registration, even after a conflict.

**Fix.** They come from the conflict's registration, or from a look-up if that was too large. Where the stored value is hidden, by a drain or from a token that may not read, they come from the last update that may have been stored.

**Cost.** A look-up of the service, after a conflict over more than 4 KiB.

**Test.** `TestPackages`, "own tests".
