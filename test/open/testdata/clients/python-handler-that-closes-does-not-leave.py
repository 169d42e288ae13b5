"""A Python member whose handler closes the client stays in its group. In the control, another task closes it."""

from userlib import Cluster, main, verdict


def f():
    return verdict("the member has left", Cluster().case("close", languages=["Python"]))


main(f, ["Python"])
