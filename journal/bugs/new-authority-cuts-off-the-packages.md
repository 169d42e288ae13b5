# Replacing the certificate authority cuts off running TypeScript and Python programs, which lose their leases

**Open.** Rank 203: Replacing the certificate authority cuts off running TypeScript and Python programs, which lose their leases. Restart them once `ca.crt` has both authorities.

**How it showed.** An independent test of the operator's tools showed it on real nodes, with [this script](../../test/open/testdata/operators/new-authority-cuts-off-the-packages.py).

**Cause.** The packages read the file once. The Go client reads it at each dial.

**Test.** `make test-open BUGS=new-authority-cuts-off-the-packages` expects the script to fail.
