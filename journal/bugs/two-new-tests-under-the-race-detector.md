# Two new tests depended on a fast machine

**How it showed.** Each failed once in `make race`, at a load average near 190.

- `TestALookUpCountsTheTimeThatItWaited` got `DEADLINE_EXCEEDED`. A partial look-up is answered 100 ms before the caller's deadline, and by reading the starved node was later than that.
  A call without an answer says nothing about staleness, so the test now calls again. It wants the same of the first answer that comes.
- `TestOneTenantCannotHoldAnothersExpiry` never saw the hold that it stages. Its hostile tenant waited for each answer, so by reading it made too few silent clients on slow nodes.
  It now registers one every 20 ms whatever the answers do. What it then wants is unchanged.

The system is unchanged.
