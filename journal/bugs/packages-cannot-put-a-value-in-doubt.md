# After a loss the packages could put no value, and reported a timeout

**Fixed.** A plain put or delete goes through, and the rest are refused with `DATA_LOSS`.

**How it showed.** An independent test of recoveries found that `put`, `delete`, `get` and `values` waited out their timeout until the confirmation.

**Cause.** Every try named a revision, which is a condition. `DATA_LOSS` was retried.

**Fix.** `Put` and `Delete` answer a doubt with `DATA_LOSS`, which is a refusal. The package then tries with `seen` alone. It does not begin so, since older nodes ignore that field.

**Cost.** Up to two more round trips, and a put whose answer is then lost has an unknown outcome.

**Test.** "a put and a waiter get past a loss that a get reports", in each package.
