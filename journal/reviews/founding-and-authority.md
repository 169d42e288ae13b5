# An independent review of founding, recovery, the upgrade and tokens

It ran real processes on one machine, with the code open. [The limit](../limit-and-tenants.md) has two of its findings.
