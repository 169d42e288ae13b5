# Stopping `register` or `lock` ended COMMAND's workers in mid-work

**Fixed.** After an interrupt, COMMAND alone gets SIGTERM. The rest get it once COMMAND has exited, after 7 of the 10 s, or when the lease is lost or at risk.

**How it showed.** An independent test of the clients ran a service that lets its worker process finish. The worker died of SIGTERM.

**Cause.** The supervisor signalled every descendant at once, as it must when a lease is at risk.

**Cost.** A script with a trap runs that only when its foreground child ends, which can now take 7 s. That is why the rest are signalled before the SIGKILL.

**Test.** `TestSignalsToALock`.
