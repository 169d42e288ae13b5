# Tenants are seen through the status, which a token that only monitors may read

## The problem

No metric named a stream, a tenant or a group. Finding a hot stream took two status answers and a read of its shard. Prometheus and the status page needed the token that can remove nodes, tokens never ended, and a problem was only a sentence, so one alert covered everything from a flag that is ignored to a certificate's end.

## Decisions

| choice | instead of | why |
| --- | --- | --- |
| Each node's status has its own part of every figure, and the reader adds them up | `top` asking every shard for each group's lag | That is 256 look-ups for each group and round, and needs the right to read. Now one right covers `top`, the page and the metrics, and a sum in Prometheus gives the same figures. |
| Hot streams from a sample, in 128 counters | A counter for each stream | A map lookup for each append, and memory for each of millions of streams. The sample is every append up to 2,560 a second, and that many beyond. |
| A full namespace is advice and an alert | A problem | `status --check` gates rolling restarts, which a tenant must not be able to hold up. |
| A token expires by the time of day | By the map's age | That stands still while the cluster is down or has no quorum. Each guard goes by its own clock, and the leader then revokes the token by a clock that another member bounds. |
| A token's descendants outlive it | Their expiry is cut to its own | An operator's token for a day could then make no token for a service. The price is that an admin can outlast its own expiry by making another token, which `token list` shows. That was [later refused](bugs/token-outlasts-its-maker.md). |

Profiles were guarded by "whoever may see the status", so the first monitor's token could read the heap. The test that tries every way in with such a token found that.
