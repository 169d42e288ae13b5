# Review of the tests that changed with the fixes for late requests, the guard and DNS

Each change was read against the last release. Run, and passed: the tests of `api`, the short tests of the mutants, and the stories and cluster tests that match `TestALate`, `RepeatOfARefused` or `Revision`. Fourteen of the bugs' original scripts pass unchanged. The one for DNS after a pause was stopped after 130 s and again after 260 s, with no verdict. The mutants themselves and the packages' own tests were not run. No script of these fixes was adapted, and no line of the promises changed.

| change | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `check/fenced.go`, `check/keys.go` | Yes. It let the repeat of a refused write raise a fence. | Stricter: a refusal that moves a fence now fails. |
| `check/replaced.go` | It overlooked a registration that undoes an update. | Stricter. But it still excuses any write of the same producer, even a relayed one, which is the case that `relayed` exists for. |
| `check/saved.go` | It didn't judge late deletions. | Stricter. Passing over `OVERTAKEN` is right, since that decides no condition. Only the stream's last event is judged. |
| `sim/ops.go`, `sim/streams.go` | No. They follow what the Go client now sends. | Yes. A creation through a gateway gets a bound too, as in the product. |
| Mutants 3d, 20e and 21d | No. Their lines were rewritten. | Yes. Each breaks the same rule. |
| The story of a writer that has been away | The paused writer could get the next write. | Yes. Its assertion is the same. |
| The packages' test of an empty and fenced value | It needed a put with a lost answer to succeed, which was the bug. | Nearly. The fenced put may now end as unknown and be repeated. The old token must still be refused. |
| `endpoint_test.go`, `revisions_test.go`, `packages_test.go`, and the tests of cursors, the guard, the zone and HTTP | No. | These fixes only add to them. |

The packages' promise on values is rightly weaker: finding an equal value no longer counts as success.

Two new sentences in the documents say more than real nodes do. A late change to a group can still undo a later one: a discard after a retry, a creation after a deletion, and a deletion after a creation that found the group. And appends don't always wait for a busy stream's deletion: not those by the same token at the same gateway, and none if a round trip takes over 0.4 s.
