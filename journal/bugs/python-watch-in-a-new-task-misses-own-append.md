# A Python watch that was asked for in a new task missed its client's append

**How it showed.** An independent test of the fixes found it. After `ensure_future(anext(watch))`, 57 of 300 watches missed the next append.

**Cause.** The watch held appends back only once its generator's body ran.

**Fix.** The hold begins in the call of `anext` itself. An earlier try queued every append one turn later, and was taken back: a program whose loop takes a second for a turn then timed out. A task that has not run yet has asked for nothing, so no hold can cover that.

**Test.** `TestPackages`, in the Python package's own tests: `test_a_watch_that_is_asked_for_in_a_new_task_misses_no_append`.
