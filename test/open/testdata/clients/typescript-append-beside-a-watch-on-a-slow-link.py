"""A TypeScript client appends 4 MB at 4 Mbit/s, beside a watch that gets 100 kB a second. CONTROL=1 has no watch."""

from userlib import Cluster, main, verdict


def f():
    return verdict("the append to be stored at its first node", Cluster().case("uplink", languages=["TypeScript"]))


main(f, ["TypeScript"])
