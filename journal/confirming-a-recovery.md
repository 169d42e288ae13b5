# After a recovery, no floor rises until an operator confirms the namespaces

**Problem.** [A stale map's retention deleted events that were to stay.](bugs/recover-revives-a-short-retention.md) No survivor can know that its table is the last one. Even a map without namespaces may lack the first.

## Options

Only the last was built, and nothing was measured.

| option | verdict |
| --- | --- |
| Ask for the settings in `recover` itself. | The operator is in a hurry then, and can change no namespace before the store is back. |
| A flag in the map, and a command that clears it. | An older release would apply commands differently. So it needs a cluster version, and a cluster whose upgrade is unfinished would have no protection. |
| Let the age run, and hold only the floors. | It has the same need. |
| A pin with the history's id, during which nodes propose nothing that raises a floor. | Chosen. Every release applies it alike, and a late confirmation names the wrong pin. |

The pin holds only while the nodes run this release: an older leader advances the age, and it lapses like a backup's.

Status shows the wait as advice, as it does a held archive. As a problem it would fail `status --check`, for which the steps after a recovery wait.
