# A node that is short of CPU works in larger batches

[On a starved host](measurements/failover-on-a-starved-host.md), f05fd4d had waits of seconds where b18acb5 had not.
