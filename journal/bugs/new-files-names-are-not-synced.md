# The names of some new files were not synced

**Fixed.** A watch's output file, the files of `tideline certs` and a new archive directory have their directories synced. For the output file that needs Linux.

**How it showed.** A review of the design found it by reading. After a power cut, a saved cursor could have outlived the new file that had its events.

**Cause.** A file's sync doesn't cover its entry in the directory.

**Cost.** A few syncs, once for each file.

**Tests.** `TestEveryDirectoryOnTheWayIsSynced` covers the function. Its three callers have no test, and no power cut was tried.
