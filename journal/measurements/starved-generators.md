# Two starved runs of the bench failed through their own callers

At 272d62b, `herd` ran with 1,500 machines and TLS on a machine with a load average of 200 to 340. The generator got one or two cores, and was up to a minute behind. Over gRPC, 22 requests ended over 15 s after their deadlines (P4e). With the Go client, 3 live leases were lost. The histories were not kept, so both were reproduced, with callers that printed what became of each late request.

The machine was busy throughout, so no process had all the CPU that it wanted.

| what was starved most | late requests | live leases lost |
| --- | --- | --- |
| Only the generator, frozen for 50 s under a light gRPC load | 69 | 13 |
| Only the generator, on two busy cores for 105 s, Go client | 12,682 | 23 |
| Only the nodes, on two busy cores for 105 s, Go client | none | none |
| All, on four busy cores, gRPC | 1,158 | 495; the five listed after silences of 31 to 85 s |

**The late requests.** The bench's gRPC caller notices a pipeline's deadlines when it leaves a node. That takes 1.6 s at most, but took up to 24 s when its goroutines had to queue for the CPU. Every request that was over 15 s late ended that way. In the latest, the caller had read nothing from any node for over half a minute. No outcome from a node was over 11 s late, and the caller had sent that request 7.5 s after its deadline. In the first run the five that were listed ended within 9 µs, as those of one caller do when it leaves.

**The leases.** With only the generator starved, 16 lost leases had 241 failed tries from 25 s into their silence. Of those, 218 were never sent, for want of a connection. The other 23 ended with the client's word that its process was short of CPU. In the first run the three had last been renewed within 18 µs, as one client's are, and were held for 50 s. That is more than the [three TTLs](../../docs/guarantees.md#leases-without-a-linger) promised to holders that reach no node.

**The 495.** The history was not kept, but the callers' own notes of their late renewals were. They name 293 leases that were refused as ended, on 88 of the 1,500 machines, 25 to 106 s after their last acknowledged renewal was sent. So none was lost at its TTL, and the nodes' logs show a hold throughout. The five that the report lists began their renewals within 2 s of when they were due, but those tries ran for 30 s with no answer. Of the 839 failed tries of the 293, 769 ended because the caller had heard no pulse from a node. These holders kept trying, but got no connection to work for longer than a hold lasts.

The records don't say which end was too slow to connect, since both were starved. So the workload was run again over gRPC with TLS, starving one side at a time for 105 s, on a busy machine:

| what was starved most | live leases lost |
| --- | --- |
| The nodes, all on one core, with a tenth of the appends and watchers | none |
| The nodes, all on two cores | none |
| The generator, on two cores | 2,198 |

That points at the holders, and does not prove it of each of the 495. To the cluster, a starved holder is [one that reaches no node](../bugs/few-clients-that-reach-no-node.md). In the last run some went at their TTL, probably because so much silence had become the usual rate. Handshakes that waited at a node were no reason for doubt then, which [could cost a lease](../bugs/holder-waits-for-a-handshake.md). Whether it did in these runs is not known.

**What changed.** Both still fail or mark a run, since a caller did wait too long, and an excuse could hide a node's fault. A P4e finding now gives the request's error, so that the next one says how it ended (`TestARequestThatEndsLateIsCountedWithItsError`).
