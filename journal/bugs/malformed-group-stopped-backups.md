# One malformed group made every backup fail

**Fixed.** Nodes refuse a start that isn't one offset for each shard, and check a group's prefix as they do a name.

**How it showed.** Only the Go client's own calls made sure of both. Through `Client.Command`, any token that may create a group could store more offsets than the cluster has shards. `tideline backup` then refused its own file, until that group was deleted. A prefix that wasn't UTF-8 made `GET /v1/groups` fail in the same way.

**Found by** an [independent review](../reviews/packs-and-groups.md).

**Test.** `TestNodesRefuseAMalformedGroup`.
