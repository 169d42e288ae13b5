# Review of the changed tests for tokens and large requests, and of test/open

The Go tests and the model were read, not run. Their subjects were tried on real nodes.

| Changed test | Verdict |
| --- | --- |
| `TestTheSenderOfATooLargeRequestHearsItsRefusal` | Stricter, at 128 MiB for 40. Real nodes refused up to 200 MiB properly. It misses a caller that sends `Expect: 100-continue` and doesn't wait: that gets a reset from 9 MiB on, and a refusal at a2e46cfa. |
| `TestATokenExpiresAndNoneThatItMadeGoesOn` | The old one was right for the old rule. The new one's child ends by its own date, so it would pass without the fix, which has its own test. It no longer checks that an older release's lasting child survives its maker's expiry. |
| `TestTokensFromTheCommandLine` | Right for the new rule, though it no longer runs a `keep` that succeeds. On real nodes another admin's did. A token's own `keep` still passes at a node that hasn't seen the child. |
| The model of authority | Stricter: every removed node now runs on, and each part of the rule has a flaw. |
| The story of removed nodes | An expected failure became three tests and a narrower expected failure. Its case of two removals among six is now only in the model. On five nodes upgraded from a2e46cfa, the fix held after `upgrade finish`, and not before. |

A revocation can now need more than the documented half of the members: if three of five die and two are removed, it needs all three that are left. The changelog lacks the new rules on `keep`, on expiry and on removed nodes.

## test/open

**Can it pass without the bug?** Only narrowly. With stub scripts it rightly failed for one that holds its promise, raises, lacks an import or has a `SyntaxError`. It wrongly passed for an `IndentationError`, a `TabError` and `sys.exit("text")`, which all exit 1. No present script calls that, and the linter should catch the first two. An exit code of its own for "the bug showed" would close all three. A pattern that matches no script passes too.

A script with several symptoms passes while any one shows, so a partial fix goes unnoticed. `groups-give-wrong-answers` is one. The test never runs `CONTROL=1`, so it wouldn't notice a script that came to fail without its trigger.

**Are the scripts faithful?** These seven, and their originals, each exited 1, and 0 with `CONTROL=1`: `pages-give-two-lists`, `lock-says-held-for-a-ttl-it-ignores`, `reset-succeeds-beside-a-member`, `lock-waiter-loses-its-place`, `events-outstay-their-retention`, `disk-put-back-loses-its-checkpoints` and `max-bytes-grows-with-each-restart`. Another 23 in `record` exited 0 with `CONTROL=1`. In all 45, the lines that return, assert or read `CONTROL` differ from the originals only in style.
