# Callers that wait for each answer

Rounds had come to wait up to 2 ms once eight clients sent something in 10 ms, which saves CPU at a light load. The bench sends on a schedule,
so it couldn't show what that costs callers who wait for each answer. An independent review wrote `make measure WHAT=callers`, and found that they got half as much done.

Thousands of appends a second, on three nodes and eight cores of a machine that was busy with other work. Each figure is one run of 1.5 s.

| callers / clients | 40711d0 | any eight clients are a crowd | no rule for crowds | a third are occasional | **a fifth** |
| --- | --- | --- | --- | --- | --- |
| 8 / 8 | 5.1, 4.7 | 5.5, 5.2, 5.3 | 5.3, 5.0 | 4.1, 4.9 | 5.8 |
| 16 / 16 | 7.7, 7.4 | 4.2, 3.7, 3.9 | 8.1, 7.4 | 7.3, 6.0 | 8.7 |
| 64 / 8 | 22, 21 | 22, 20, 20 | 21, 21 | 20, 20 | 24 |
| 64 / 64 | 22, 20 | 11, 11, 11 | 21, 16 | 21, 21 | 23 |
| 256 / 8 | 55, 52 | 56, 49, 50 | 52, 48 | 51, 52 | 59 |
| 256 / 64 | 53, 53 | 44, 35, 37 | 57, 52 | 55, 54 | 56 |
| server cores for 6 s of harborline.json at `--scale 0.05` | not run | 2.4, 2.6, 2.6 | 3.6 | 3.0, 2.8 | 2.5, 2.8 |

The machine was quieter during the last column's closed loops, so its lead over 40711d0 means nothing.

A client that waits for an answer comes back soon after it. So clients are a crowd only if a fifth of those in a window are **occasional**:
they had sent the node nothing for 40 ms. Asking for a third lost more of the saving, and having no rule lost all of it.

In a larger cluster a caller comes back to each node less often, and may pass for occasional. We measured only three nodes.
Closed loops that share a node with a real crowd still wait for its rounds.
