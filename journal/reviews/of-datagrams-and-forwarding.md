# An independent review of datagrams and forwarding

Datagrams have [since been taken out](../datagrams.md), and a silent link is [kept for a minute again](../forwarding.md#tests-that-went). Forwarded scans are now charged to the token's memory at the target.

The reviewer read the code, and had written none of it. Each fault in the table had a test that failed before its fix. Nothing was measured under load.

## Faults, now fixed

| severity | fault | fix |
| --- | --- | --- |
| high | Any token could break a forwarder's channel for all tenants, in five ways: large credits, many credits, watches that it cancelled, sessions that it closed, and large pages. Each left bytes in the queue that nobody was charged for, up to 128 MiB. | A request is charged until it leaves the queue. A page that finds the queue half full becomes BUSY. |
| high | Pings through one forwarder could take half of the target's queue of renewals, outside any share. Two could fill it, and others' renewals would be refused. | That lane's window is 256 KiB, and a request over 2 KiB takes another lane. |
| medium | Hanging up ended the charge for forwarded scans, so nothing bounded them at the target's disk. | The target counts them too. |
| medium | A round read 1,024 datagrams however long they took, and copied up to 64 KiB of each. Heartbeats waited meanwhile. | About 2 ms, and 1,201 bytes. |
| medium | A write that was left on a former detour waited until its link closed, after 5 s, if that forwarder froze. | It moves when the link becomes suspect. |
| medium | When its only forwarder froze, a node that could be reached again was not dialled for up to 5 s. | It is dialled at once. |
| medium | A scout for a silent node made the healthy forwarder suspect, and watches left it. | The link owes an answer to its own ping, and none to the scout. |

## Found sound

- **Keys and nonces.** Each end takes one offer for each connection, so an exported key serves one counter. An answer uses its request's number, which the window admits once and the table gives out once. The window moves only after the tag is checked.
- **Amplification, size, rights and revocation.** No test of a real node covered these. `TestADatagramGetsNoMoreThanItsSessionMayHave` now does, and passed without a fix.
- **Outcomes.** A repeat, a stray, a closed link and a deadline each make the write doubtful before it can be called refused. A late copy meets the producer's sequence, or `Known`.
- **A hostile node** can answer only attempts that went to it as datagrams.
- **Channels.** We found no wrong answer, no right that forwarding skips, and no missed wake-up in the windows or the reports of what was read.

## Left as it is

- A silent link with work on it is closed after 5 s. It used to last 60 s, or until a rival was answered. A cluster that freezes for longer is dialled afresh on all those links at once, where a client used to try four at a time.
- A link that is losing packets is closed before its replacement is answered. A node that has proved only slow no longer gets 2 s more.
- A channel is first come, first served, so a flood delays other tenants. Some 32 flooded forwarders together can still fill a target's queue of renewals. A token's watches are bounded at each forwarder, so a target may hold that many from each.
- A datagram that is denied, or finds the inbox full, is dropped. Its write waits 200 ms, and if it then fails, its outcome is unknown where TCP would have said refused.
- Strangers can overflow the UDP socket. Clients then go back to TCP.

## Checks that are less strict than before

- `TestAFrozenNodeKeepsTheLinkThatItsWorkIsQueuedOn` holds for 5 s, not 30. `TestASlowClusterIsSentNoNewConnections` stops 1 ms before the links close, so nothing bounds the dials that follow. `TestAWriterThatWasOnlySlowIsGivenLonger` has no counterpart. All three follow from the first two points above.
- For a forwarded answer the simulator skips two checks that a tunnelled one had: that a peer had confirmed its staleness, and that no later epoch had opened before a renewal was sent. It counts the staleness of a look-up or a scan from the request, not from the answer. The target runs the same code for direct requests, which get all three.
- The simulator counts a forwarded renewal as heard when the forwarder gets it, too.
- `FuzzDecode` doesn't compare an envelope that has batches with its own encoding.

The tests of rights, revocation and members only, and of a forwarder that freezes, are as strict as those of relays.
