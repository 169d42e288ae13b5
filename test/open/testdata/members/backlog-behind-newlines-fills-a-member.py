import time

from memberlib import CONTROL, Cluster, main, text


# Twelve streams each have 400 KB behind an event with a line break. CONTROL=1 leaves the backlog out.
def f():
    c = Cluster(7400, 1)
    for i in range(12):
        c.http("append", {"stream": f"o/odd{i}", "text": "a\nb"})
        if not CONTROL:
            c.run("append", f"o/odd{i}", "-", inp=("x" * 1000 + "\n") * 400)
    c.bg("consume", "g", "--streams", "o/", "--", "sh", "-c", "cat >> done")
    time.sleep(3)
    for i in range(20):
        c.run("append", f"o/{i}", "GOOD")
    time.sleep(8)
    n = text("done").count("GOOD")
    print(f"{n} of 20 events of other streams were handled")
    return n < 20


main(f)
