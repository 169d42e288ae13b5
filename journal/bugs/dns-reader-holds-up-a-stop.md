# A DNS client that didn't read kept a node from exiting

**How it showed.** An independent review of the design left 120 large answers unread over TCP. The node still ran 60 s after SIGTERM.

**Cause.** miekg/dns never uses its `WriteTimeout`, and `Shutdown` waits for every connection. The review found two more mismatches: queries of over 512 bytes got FORMERR, though 8,192 are advertised, and EDNS version 1 got NOERROR.

**Fix.** Each write has 2 s, and the connection is closed if it fails. Queries of 8,192 bytes are read, and another version gets BADVERS.

**Test.** `TestAClientThatReadsNothingDoesNotHoldUpAStop` and `TestQueriesWithEDNSAreTakenAsAdvertised` failed before.
