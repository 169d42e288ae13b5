# Prometheus's targets did not warn that expiry was held

**Fixed.** Each target has the label `__meta_tideline_expiry_held`.

**How it showed.** A review found it, while tracing why a dead instance was offered 9.9 s after its TTL in the loss of a zone.

**Cause.** The targets were made from a look-up's instances alone, without its warning.

**Cost.** One more label.

**Test.** `TestTargetsWarnThatExpiryIsHeld`.
