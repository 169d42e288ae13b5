# Status passed while no node could load its certificates

**How it showed.** An independent review replaced the files with ones that didn't fit together. The nodes kept the old ones, `status --check` passed, and the documented restarts then left none of three able to start.

**Cause.** A failed reload was only logged. A reload also skipped one of the start's checks, that the certificate covers the advertised host.

**Fix.** The start and a reload make the same checks, and the last failure is a problem in status until the files are mended.

**Test.** `TestFilesThatANodeCouldNotStartOnAreAProblemUntilMended`, in `certs`.
