# One object that couldn't be deleted kept all later ones

**Fixed.** A collection goes on after a failed delete, unless that timed out. It reports the failure and any damage.

**How it showed.** An independent test of the archive locked an old index. A deleted stream's pack was still in the archive after 45 s, and otherwise left in 6 s.

**Cause.** `Collect` returned at the first error, and dropped the damage that it had found.

**Cost.** With keys that may not delete, each collection tries every object that is garbage. So the wait between tries grows, and status may name the failure for up to an hour after its cause has gone.

**Tests.** `TestOneObjectThatCannotBeDeletedKeepsNoOther`.
