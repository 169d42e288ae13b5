# The file that times an idle disk was not private

**How it showed.** The check from outside found `sync-test` with a mode other than 0600, against promise 74. It holds only zeros, in a private directory.

**Cause.** It is opened for writing, and only files that are created had their mode set.

**Fix.** Its mode is set too, at no cost.

**Test.** `TestOnlyTheNodesUserCanReadItsData` now writes that file.
