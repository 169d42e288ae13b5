# After a partial outage, a client with many watches had no descriptors left

**Found by** an independent test of the clients.

**How it showed.** A Python client had 4,000 watches while two of five nodes were down for 45 s. It used all 1,024 descriptors, lost 8 to 16 of 16 leases, and stayed stuck. A TypeScript client went from 25 descriptors to 865, and kept them.

**Cause.** Each watch that was silent for 5 s dialled a connection of its own, and kept it for as long as it worked.

**Fix.** Silent watches share one connection to each node, or three behind a balancer. It is closed when no watch has used it for 2 s, or when none has heard anything on it for a whole silence. The same run now ends with 20 descriptors and all leases.

**Cost.** None.

**Test.** "silent watches share their connections, and give them up", in each package's own tests.
