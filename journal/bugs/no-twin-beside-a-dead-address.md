# A package kept no second connection if its balancer's name had a dead address too

**Fixed.** The twin is now sought at every address, the client's own last.

**How it showed.** An independent test gave a Python client one name with two addresses: HAProxy's, and one at which nothing listened. The client held one connection, where it held two with HAProxy's address alone. So its renewals depended on a new dial again, which is [how a frozen node costs locks](one-address-loses-locks-to-a-frozen-node.md). A dual-stack name before deploy/haproxy.cfg, which binds only IPv4, is such a case. So are two balancers of which one is down.

**Cause.** With several addresses, both packages dialled only the others for [the twin](../package-renewals.md). That took each address for one node.

**Cost.** Where each address is one node, one of the search's dials goes to the client's own. It is kept only while no other node answers.

**Test.** `TestPackages`, each package's "twin beside a dead address". Both failed before.
