# CI runs in four lanes, each on its own cores

CI took 35 minutes on 32 cores, and most of the cores were idle for most of that time. It ran six stages in turn, and the mutants one after the other.
