# The holder checks its own health, and the shard keeps an operator's drain

A command that never opened its port was offered as live. After a SIGTERM, an instance was offered for all of the time that its port was closed. No command took an instance out of traffic. The options below were reasoned, not measured.

| question | chosen | instead of |
| --- | --- | --- |
| Who checks? | `register`, which sets `Draining`. DNS, the resolver and old programs already heed that. | The nodes. They would make 60,000 calls a second to addresses that tenants choose. A new state for "starting" would be ignored by old programs. |
| How many failures? | One. Draining costs a record and ends no connection. | Three in a row, which sends traffic to a dead port for seconds. |
| Where is an operator's drain? | In the registration, where the shard merges it with the holder's flag. | An ordinary update, which the holder's next would undo. |
| What does evicting do to a live holder? | It may register again. | Stopping it, on the evidence that its lease ended early. After `recover` or `accept-loss` that would stop healthy services. |
| Who refuses an endpoint? | The Go client, and so gRPC and HTTP. | The shard, which would break programs built at b18acb5. Text that is no address stays allowed, since the documents never forbade it. |

If a shared dependency fails every instance's check, the service is empty. Keep checks to the instance's own health.
