"""A Python program never exits if a task appends as `asyncio.run` cancels it. The control cancels the task itself."""

from userlib import Cluster, main, verdict


def f():
    return verdict("the program exits", Cluster().case("farewell", languages=["Python"]))


main(f, ["Python"])
