# A service named like an address added records to another service's SRV target

**How it showed.** An independent test of the registry saw it once, and it repeated on real nodes. A published service `ip--0a000007` gave its own IPv6 address for the name that stands for 10.0.0.7.

**Cause.** A query of another type for such a name went on to the registry.

**Fix.** The name has only its address. The service has its escaped name, as before.

**Test.** `TestNoServiceAddsARecordToTheNameOfAnAddress` failed before.
