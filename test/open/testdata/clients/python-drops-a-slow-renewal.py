"""A Python client's lease of 3 s is at risk once each request takes 0.9 s to reach a node. The control has no delay."""

import contextlib
import os
import queue
import socket
import threading
import time

from userlib import CONTROL, Cluster, main, ready, touch, verdict


def spawn(f, *args):
    threading.Thread(target=f, args=args, daemon=True).start()


def relay(source, target, delay):
    """Passes on each byte so many seconds after it came, once the file "slow" exists."""
    late = queue.SimpleQueue()

    def send():
        with contextlib.suppress(OSError):
            for due, data in iter(late.get, None):
                time.sleep(max(due - time.monotonic(), 0))
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    spawn(send)
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            late.put((time.monotonic() + (delay if os.path.exists("slow") else 0), data))
    late.put(None)


def proxy(addr):
    """Returns another address for a node. Answers aren't delayed, so the client goes on hearing the node's pulse."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve():
        while True:
            client, node = listener.accept()[0], socket.create_connection(addr.split(":"))
            spawn(relay, client, node, 0 if CONTROL else 0.9)
            spawn(relay, node, client, 0)

    spawn(serve)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def f():
    c = Cluster()
    programs = c.case("hold", ",".join(map(proxy, c.addrs)), languages=["Python"])
    ready(programs)
    touch("slow")
    return verdict("the lease is sure for 10 s", programs)


main(f, ["Python"])
