# Near `--max-bytes`, appends stayed refused after room had been freed

**How it showed.** An independent test of storage found it. Lasting events took 89% of the limit, and a burst took the rest and aged out. Every append was still refused, with the log at 28.5 of 32 MB.

**Cause.** Writers added up what tenants wrote into the last eighth, and cleared that sum only once the log had left it. The margin of a low disk had the same account.

**Fix.** A node says how much of its margin is really used, and each writer brings its account into line with that (`node/limit.go`). Freed room goes back to all tenants alike.

The first try always began the margin at seven eighths. A ring is always full, so a new namespace then stopped every tenant at once, which a story caught. A log that was a ring now has its margin from where it stood, until its node restarts.

**Cost.** One number in each report of health. A node that starts with a log over a limit that refuses takes no events, where it took another eighth. Appends do no more work while no node has a margin.

**Test.** `TestAppendsResumeOnceABurstHasAgedOutOfTheLastEighth` and `TestASteadyLoadThatFitsTheLastEighthIsNeverRefused`.
