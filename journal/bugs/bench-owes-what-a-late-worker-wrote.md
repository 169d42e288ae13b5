# The bench reported deliveries as owed on a healthy cluster

**How it showed.** A run at 1.3 times the load ended with "still owed", and no watcher had failed. A review froze one of two workers for 4 s at the end of a light run, and got 86 owed. We got 53 by the same script.

**Cause.** Each worker stopped its watchers a second after its own last answer. What a later worker wrote was then owed to them.

**Fix.** A worker closes a pipe once its requests have had their outcomes, and the bench tells all when the last has. The second counts from then. The checker is unchanged, so a watcher that misses a write is still found. `TestNoDeliveryIsOwedBecauseOneWorkerEndsLate` fails without it.

**Not chosen.** The checker could have excused writes that came after a watcher stopped. Then nobody would check that the last writes of an overload are delivered.

**Parts.** The parts of a run on several machines at first went by their own last answers. Waiting out the 30 s in which another part's append may be answered would have lengthened every such run. Now each appends one event to a stream of the run when it is done, and reads that stream until all have. `TestNoDeliveryIsOwedBecauseOnePartEndsLate` fails without it. The floor has no streams for that, so runs against it keep the old rule.
