# Some statements in the documents and in `deploy/` were false

Each was found by trying a document as it was written.

| what was wrong | cause | fix | test |
| --- | --- | --- | --- |
| `tideline backup --certs` failed with "a token is needed". | A backup was always made over gRPC, which takes only tokens. | With a node's certificate, the command makes it with its own client. | `TestANodesCertificatesCanMakeABackup` |
| After a power cut, `tideline status` with a token said that a running node "can't be reached". | The error dropped the answer of a node that was starting, and named only the first node. | It gives every node's failure, and advises `--certs`. | `TestStatusSaysThatARestartedNodeTakesNoTokenYet` |
| After a 429 or a 499, the Python example registered again or exited. | It took every status below 500 but `ABORTED` for final. | It repeats those, and registers again only after `NOT_FOUND`. | `TestPythonExampleRepeatsACallThatIsTurnedAway` |
| With every node down, no critical alert fired. | Those rules need a node's own metrics. | `TidelineClusterDown`. | `deploy/alerts_test.yaml` |
| The Dockerfile's comment left out two settings that a node needs. | | It names them. | |
| api.md gave a limit of 2,048 watches over HTTP, which the code doesn't have. | | It points to the budget. | |
| findings.md said that two findings were not mended, and there were eight. | | It names them. | |
| `make nosync` failed at once. | It looked for the log's sync under an older name. | It has the new one. | `make nosync` itself |
| The steps of a rebuild failed on a cluster with tokens. | That `accept-loss` now takes only a node's certificate. | They name `--certs`. | |

**Cost.** None.
