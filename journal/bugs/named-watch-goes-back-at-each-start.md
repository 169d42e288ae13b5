# `watch --name N --after C` went back to C at every start

**How it showed.** An independent test of the clients ran one command line three times, and handled `112123`.

**Cause.** The flag replaced the saved cursor.

**Fix.** A saved cursor comes first, as with `--since`, and a note says so.

**Cost.** To go back, the name must be deleted first.

**Test.** `TestASavedCursorComesBeforeAfter`.
