# Four namespaces that could not be trimmed kept the others from trimming

**How it showed.** An independent test of the fixes found it. Each of the four held one write that was larger than its quota, and a fifth stayed at 602% of its own. Exact counting brought it, and it was never released.

**Cause.** The leader surveyed only the four fullest, and those stayed over for good.

**Fix.** The namespaces that are over take turns.

**Test.** `TestNamespacesThatStayOverTheirQuotasKeepNoOtherFromTrimming`.
