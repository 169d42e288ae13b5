# A copy of a cluster deletes the original's archived events

**Open.** Rank 110: A copy of the data directories that is started with the same `--archive`, as in a drill, deletes the original's archived events. With `--local`, those have no other copy. Give it a copy of the bucket or keys that can only read, or drill with `restore --from-archive`.

**Cause.** The copy has the cluster's id, and so its folders. Each of the two deletes every object whose number it has used up and that its own map doesn't name. The code also shows that a trim or a shorter retention in the copy removes older packs, and that mending or a restore may take the copy's packs for the original's. Only the deletion was reproduced.

**Options.** None was built. The bucket coordinates nothing, and the disks alone can't tell a copy from a cluster that has moved.

| option | why it is not enough |
| --- | --- |
| Write nothing while the folder has a change beyond the map's. | A copy that gets ahead, as any `recover` does, stops the original's archive for good. |
| Only delete nothing then. | The copy deletes once it has caught up, and its packs still mix with the original's. |
| Tie the archive to addresses, or to inodes. | Snapshots of the disks on a network of their own have the same. |
| A lease in the bucket. | It protects only an original that is running, and delays uploads after each restart. |

The likeliest fix is that lease, with its loss recorded in the copy's map, and a command by which an operator takes the archive over. That is a new safety rule, and needs a model.

**Test.** `TestACopyOfAClusterDeletesNothingFromTheOriginalsArchive` is expected to fail.
