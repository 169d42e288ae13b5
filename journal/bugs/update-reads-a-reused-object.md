# TypeScript's update stored another call's endpoint

**How it showed.** An independent test of the packages reused one object for the updates of two leases. Both got the second endpoint.

**Cause.** The object was read after the call had returned.

**Fix.** It is copied at the call. So are the fence of a put or delete, and Python's metadata, before their first wait.

**Cost.** None.

**Test.** `TestPackages`, "own tests".
