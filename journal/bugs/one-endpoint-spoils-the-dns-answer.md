# One long host name spoilt its service's DNS answer

**How it showed.** An independent test of the registry registered a host name of 254 characters. Resolvers then got none of the instances.

**Cause.** miekg/dns takes and writes names that are up to two bytes over the limit.

**Fix.** Such an endpoint is left out, like any other that DNS cannot carry.

**Test.** `TestNoLengthOfAHostsNameSpoilsTheAnswer` failed before.
