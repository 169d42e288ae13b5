# Namespaces with a short retention that came and went held up every retention

**Found by** an independent test of storage, by reading.

**How it showed.** With one made and removed every half minute, events with a retention of an hour were still there after three.

**Cause.** A short retention shortens the step of the map's age, and all marks are then made younger by up to 30 s, so that none goes early. They never got that back.

**Fix.** From cluster version 3 they do, when the step grows again. That costs nothing.

**Test.** `TestNamespacesThatComeAndGoChangeNoOthersRetention`.
