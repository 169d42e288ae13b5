# The Go client stayed with a node that was not ready, where a new connection would have found another

**How it showed.** Behind a load balancer, a client's one connection reached a node that had not joined the cluster. It repeated its Hello there for as long as that lasted, and did no work. The side link of late renewals stayed with such a node too.

**Cause.** Both rules for dialling again looked only at links whose Hello had been accepted.

**Fix.** A client with `OnlyAddrs`, no working link and no admin call dials again every 3 s. The side link is replaced whenever it has brought no answer.

**Tests.** `TestAClientBehindABalancerLeavesANodeThatIsNotReady`, `TestALateRenewalLeavesANodeThatIsNotReady`.

**Cost.** One connection every 3 s from such a client, while no node is ready.
