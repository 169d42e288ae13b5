"""A group's lag counts removed events, create says "created" of a group that exists, and update-group without
park_after turns parking off. CONTROL=1: none of those is tried."""

from reclib import CONTROL, Cluster, brief, main, say, sleep, until


def f():
    a = Cluster(flags=["--pack-after", "1s"])
    a.run("namespace", "set", "jobs/", "--retention", "1h" if CONTROL else "5s", "--yes")
    a.run("group", "create", "g", "--streams", "jobs/", "--park-after", "3")

    def group():
        return a.ok("groups?group=g")["groups"][0]

    a.append("jobs/1", *"abcdefghij")
    until(lambda: group()["lag"]["events"] == "10", 4, None)
    wrong = []
    r = a.attempt(
        "group", "create", "h" if CONTROL else "g", "--streams", "jobs/", "--park-after", "3", "--from", "now"
    )
    say(brief(r))
    if not CONTROL and not r.returncode and "exist" not in r.stdout + r.stderr:
        wrong.append(f"create --from now changed nothing, and said {(r.stdout + r.stderr).strip()!r}")
    a.http("update-group", dict({"park_after": 3} if CONTROL else {}, group="g"))
    if group()["park_after"] != 3:
        wrong.append("park_after went from 3 to {}".format(group()["park_after"]))
    sleep(25)
    left, lag = len(a.read("jobs/1")[0]), group()["lag"]
    say(lag)
    if int(lag["events"]) > left:
        wrong.append("the lag is {} with {} events left".format(lag["events"], left))
    print(f"expected no wrong answer, got {wrong}")
    return bool(wrong)


main(f)
