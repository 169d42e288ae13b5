# A late attempt with an idempotency key is never a second copy

## The problem

A shard keeps a key for 150 to 170 s. On real processes, an attempt that arrived 200 s after the first was stored again. Nodes turned keyed calls away after a long freeze of their own, but an attempt can be held up anywhere, and it didn't say when it was sent.

## The rule

An attempt is dated by an offset of its shard, so no clock is compared with another. If its key is unknown and its date is too old, it does nothing, and is answered `KEY_OUTDATED`.

| date | meaning | too old once |
| --- | --- | --- |
| `key_mark` | No call with this key was sent before the log got this far. The caller takes it once, and keeps it with the key. | a key that was stored at or after it has expired |
| `key_known` | The log had got this far at most 10 s into this call. The Go client sets it, and so the commands and the gateway do. | a tick has dropped keys, and the tick before that one is at or after it |

Ticks are 18.75 s apart, and a key lives through eight. So a key that `key_known` overlooks was at least 131 s old at its date, and 121 s old when the call began. That is beyond the two minutes in which a repeat is promised to be one write.

## Options

| option | why, or why not |
| --- | --- |
| Keep keys for longer | Memory bounds the rate of keyed writes already, and any window has a later attempt. |
| Use the producer's `known` as the mark | The first guess, and wrong. A repeat is a new call whose `known` lies after the first call's record, so it passes when that key has expired. The late attempt may be the repeat. |
| Only `key_known`, raised for every attempt | A repeat that begins at 119 s and is resent at 149 s passes until about 168 s, and its key can go at 150 s. |
| Only `key_known`, fixed when the call begins | Safe, but it lasts only 19 s, and an append may wait 25 s for room. A burst from an idle client would also be turned away one write at a time. |
| Only `key_mark` | The client can't know when another process first sent the key. |
| **Both** | `KEY_OUTDATED` says that the key was absent at some offset. Within 30 s of the call's start that is a true mark, so the client sends the write again with it. Its caller never sees the code. |

## A mark must be fresh

The first `Mark` call gave out a producer's mark, which waits only 250 ms and then uses what the client has. An independent review found that a client 100 ms away got offset 0 for most shards, so that 66 of 80 first calls failed as outdated. A node in a minority did the same to 4 of 80. Both were safe, and useless. `KeyMark` now waits for an answer that is at most 5 s stale. It takes a name, or one shard that is down would stop keyed calls to all the others.

## What is left

On real processes, a repeat over HTTP after 200 s left one copy with a mark, and two without.

A gRPC or HTTP call with a bare key is dated only from when a node reads it. If the network holds it for longer than the key is kept, it is a new write. That is a bare key's contract, and the guards after a freeze stay for its sake.
