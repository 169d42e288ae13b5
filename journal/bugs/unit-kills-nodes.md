# Under the systemd unit, ordinary reads killed a node, and a node that had panicked stayed down.

**How it showed.** An independent review ran nodes under the unit's filter of system calls, and read twenty streams back. Two nodes died of SIGSYS. It also saw that a panic ends with status 2.

**Causes.** Storage calls `mincore` before it maps a file, and that is not in `@system-service`. And the unit didn't restart after status 2, which it took to mean bad usage.

**Fix.** The filter has `mincore`, and a call that it lacks fails instead of killing. Every failure is restarted.

**Tests.** `TestANodeMakesOnlyTheSystemCallsThatItsUnitAllows`, in the slow target, runs nodes with TLS and DNS under the filter, made fatal: through reads, backups, a pause, restarts, a damaged file and a wiped disk. `TestTheUnitRestartsANodeWhateverItsExitStatus` reads the unit. Neither runs systemd itself.

**Cost.** A node with a wrong flag is restarted every 2 s.
