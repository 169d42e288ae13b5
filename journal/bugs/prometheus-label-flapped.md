# A Prometheus label changed at random when two keys shared it

**How it showed.** An independent tester of the registry found it. With the keys `app.zone` and `app-zone`, 14 of 40 calls gave one value and 26 the other.

**Cause.** Both become `app_zone`, and the last in a map's order won.

**Fix.** The key that is spelt like the label has it, or else the first in order.

**Cost.** None.

**Test.** `TestKeysThatShareAPrometheusLabelAlwaysGiveItTheSameValue`.
