# A retention of under four minutes is outstayed by more than an eighth

**Open.** Rank 371: With a retention of under four minutes, events stay up to 7 s longer than the eighth that is promised.

**Found by** the fix of [the general case](events-outstay-their-retention.md).

**Cause.** Events are kept 5 s beyond their retention, since a watcher's cursor is only as new as its last progress mark. Without that, a watcher that was away for just under the retention would get a resync. No fix keeps both promises below 40 s, and saved data comes first. Above that, more marks would narrow it, and make every map larger.

**Test.** `TestNoEventOutstaysAShortRetentionByMoreThanAnEighth` is expected to fail.
