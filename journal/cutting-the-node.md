# The node is cut at the session

## The problem

Package `node` had 7,700 lines in 70 files, and three types that could all reach each other's fields. A review counted 160 methods on `shard`, 109 on `Node`, and 57 fields. Small files hid that: `revocations.go` had methods of all three types. The next changes (overload, quick appends, a relay, failover) would all have edited them at once.

## The design

| package | lines | has | is reached through |
| --- | --- | --- | --- |
| `node` | 890 | the wiring, the order of a turn, health, reach, leaving | the driver's calls, which are unchanged |
| `admin` | 820 | operators' requests, the status | `Handle`, `Status`, `Problems` |
| `shard` | 4,060 | writes, reads, renewals, parking, leases | `Set`. The type `shard` stays private |
| `session` | 1,810 | routes, credit, subscriptions, paging, forwarding | `Session` and `Set` |
| `auth` | 560 | the lease on tokens, revocations, expiry | `Authority` |
| `wallclock` | 180 | the members' time of day | `Clock` |

Imports point down this list. No package has a pointer to `Node`, and none of the types with state exports a field. Each gets what it needs in a `Config`. `wallclock` was not in the review's plan: tokens' expiry and events' times both read that clock, so it has to lie below both.

Requests go up, from a session to a shard, through the interface `session.Shards`. Answers go down to a concrete `Session`. So an append pays for two more indirect calls, one to prefetch and one to be served, and its answer for none.

## Options

These were weighed by reading, and only the chosen ones were built.

| question | chosen | not chosen |
| --- | --- | --- |
| How a committed write finds its shard | `dedup.Reply` holds one pointer, the session, or it would allocate. `Session.Shards()` and a type assertion lead from there to the `shard.Set`. | A pair of pointers allocates for each append. An object for each session adds a cache miss to each answer. A method of the interface adds an indirect call. |
| The memory that appends share | The decoder stays with the sessions, and the shard asks for its bytes by `UseUp`. The spare `write` goes with the shards. | One shared struct would export both sides' fields. |
| Who orders a tick | `node`, by many small calls such as `SweepLimits` and `Sweep`. Some of the order is a safety rule: revocations come before the same envelope's confirmations. | One `Tick` for each package would reorder the steps. That may be harmless, but equal traces could no longer show it. |
| The driver's names | `node.Session`, `Conn`, `Budget` and `Quota` are aliases, and `node/tokens.go` passes eight calls on. | `server` has a type named `session`, so it could not import the package by its name. |

## How it was checked

Each move left the simulator's traces of seeds 1 to 50 unchanged, byte for byte but for pointers and spaces. `lab/hotpath` passes.

## What remains

- `shard` is still half of the code, and its type has 163 methods, which is no fewer. The lease timers (`leases.go`, `revivals.go`, `handover.go`, `expirypause.go`) have ten of its fields to themselves, and are the next cut. They need the log, `confirm`, and two tests from `unconfirmed.go`.
- `Session` exports 35 methods, and nothing but the comments keeps a driver from calling those that are for shards.
- The standard words were applied only to what moved. "Doubt" stays in `registry`, `shardmap` and the API, and "thaw", "room" and "hold" wherever they were.
- Older entries of this journal name files in `node`. They have kept their names in their new packages, except `doubt.go` (now `shard/expirypause.go`), `unsure.go` (`shard/unconfirmed.go`), `strays.go` (`shard/stubs.go`), `admin.go` (`admin/requests.go`) and `timeofday.go` (`wallclock`).
