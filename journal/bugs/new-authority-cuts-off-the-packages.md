# Replacing the certificate authority cut off running TypeScript and Python programs

**How it showed.** An independent test of the operator's tools followed the runbook. After the rolling restart, a program's appends got no answer, and it lost its lease.

**Cause.** The packages read the file once.

**Fix.** They read it for each new connection, as the Go client does, and keep the last good one meanwhile.

**Test.** `TestPackages`, "new authority".
