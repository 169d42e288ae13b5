# An independent review of shared tails and the append path

It covered the changes to appends, failover, watches and leases that followed 4bcb0d81. It found no lost write and no wrong answer.
