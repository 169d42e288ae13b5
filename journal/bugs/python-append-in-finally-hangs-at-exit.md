# A Python program never exited if a task appended while `asyncio.run` ended

**Fixed.** Once others have cancelled `_roam`, `_sweep` or `_send`, the client ends its members, fails its pending appends and refuses later ones, as `CANCELLED`. Other calls go on at the present node, so that locks and members can still leave.

**Found by** an independent test of the clients.

**How it showed.** With a timeout of 3 s, the program still ran 40 s after its main function had returned. A member whose handler hung so didn't leave. Nothing that was acknowledged was lost.

**Cause.** `asyncio.run` cancels every task at once, and then waits for them all. Among them are `_roam` and `_sweep` in `_cluster.py`, so nothing was left to send the append or to expire it.

**Other ways.** To store the append, those tasks would have to outlive their cancellation. Nothing tells them when the program's last task has ended, so `asyncio.run` would wait for them for ever.

**Cost.** None. Such an append is refused, not stored.

**Test.** `TestPackages`: Python's `test_an_append_is_refused_once_the_end_of_its_loop_has_begun` and `test_a_member_is_cancelled_with_its_clients_tasks`.
