# A Python watch in a new task missed the client's own append

**Fixed.** An append is queued one turn of the event loop after its call. By then each task that was made before it has taken its first step.

**How it showed.** An independent test of the fixes to consumers found it. After `ensure_future(anext(watch))` and an append, 57 of 300 watches missed the event.

**Cause.** The watch holds appends back only once its task runs, and the append was queued before that.

**Cost.** One `call_soon` for each append.

**Test.** `test_a_watch_in_a_new_task_gets_the_clients_next_append`.
