# A test of budgets took "try again" for a refusal

**How it showed.** `TestOneTokenHoldsOnlySoMuch` failed once in seven runs on a busy machine: 682 of 16,350 subscriptions got `RETRY`. Five runs beside eight busy loops did not repeat it.

**Cause.** By reading, a subscription gets `RETRY` when its shard's epoch changes before it is confirmed, as after a false alarm on a starved machine. A client asks again. The test's own client did not.

**Fix.** The test's client asks again, for as long as the test's patience lasts. The test still wants exactly as many subscriptions to be taken as fit, and no more. The system is unchanged.

**Test.** `TestOneTokenHoldsOnlySoMuch` in test/. It passed five runs of five beside 25 busy loops on one core.
