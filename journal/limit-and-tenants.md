# `--max-bytes` is a ring for one tenant, and a cap for several

**Superseded** by [namespaces](namespaces.md), except for who is refused.

**Problem.** A shard has one horizon, and tenants share every shard. So under `--max-bytes` one tenant's flood [erased the others' history](bugs/one-tenant-erases-history.md). To stay within a limit a node must delete or refuse, and until a namespace can trim only itself, it can't delete fairly.

**Decision.** The map lists the *authors*: the tenants that have written within the retention. With one, the limit drops the oldest records as before. With several, the map ignores every request to drop early, and writers refuse events.

## Who counts as a tenant

| option | why not |
| --- | --- |
| Every tenant with a token that may write | Nearly every secure cluster has an operator's token beside its application's, so none could have a ring. |
| The same, less the cluster's admins | An admin's events would be anyone's to erase. So would those of a tenant whose token was revoked. |
| Tenants with the same prefixes count as one | Two tenants that may both write `'*'` would erase each other. |
| **Those that have written** | Chosen. It costs a note in the map for each tenant, sixteen times in a retention. |

Any write counts, since saved cursors and registrations fill the log too, and their changes are history for watchers.

The writer must not acknowledge an event that the map doesn't protect: it could die with the only knowledge of it. So where a node has a limit, a tenant's first event is told to retry until the map has the note, and so is its first after a long silence. Without a limit nothing waits, and the note is repeated each sweep until it is taken. A limit that is set later then misses only a tenant whose writers all died within moments of all its writes.

A map from b18acb5 has no list. Every tenant with a token that may write is taken for an author, but for the cluster's admins.

[An independent review](reviews/founding-and-authority.md) found two ways round the first version, and each erased all eight of a quiet tenant's streams:

- Writes were not noted while no token was live. A restore with `--certs` is such a write, so the first token's flood had a ring over everybody's history. They are now noted, without a wait. The price is that a cluster at its limit refuses events for up to 1.2 retentions after a restore, or after it is given tokens.
- The presumed authors were listed only at the first note. Nodes that were upgraded with a new limit trimmed before any write. A node now goes by the tokens until then. The map's command can't, since an old Raft log must replay as it was applied.

## Who is refused

Refusing everyone at the limit would turn the bug into [an outage for the quiet](bugs/one-tenant-fills-the-disks.md). So refusal begins at seven eighths of the limit, and the last eighth is divided among the writers. There a tenant may take no more than it leaves free, the rule of `fairshare`. The flood stops after half of it, and a tenant that writes little goes on. The registry is never refused for the limit.

## What it costs

- One write by a second tenant stops a ring for up to 1.2 retentions. A replacement token that an admin of the cluster makes is a second tenant. Tokens that one admin of a prefix makes are not.
- The flood's records stay for the whole retention, so the quiet tenants have only their share until then.
- A writer hears of a full log some 0.3 s late, and a restarted writer has a new share, so the log can pass its limit by that much.
