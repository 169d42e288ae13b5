"""Shared by the scripts in this folder: namespaces, a cluster, HTTP calls and a proxy that delays."""

import http.client
import json
import os
import queue
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

BIN = os.path.abspath(sys.argv[1])
CONTROL = os.environ.get("CONTROL") == "1"


def main(f, prepare=None):
    """Runs f in namespaces of its own. f returns whether the bug showed. prepare(dir) runs outside them first."""
    if "REG_TMP" not in os.environ:
        d = tempfile.mkdtemp()
        try:
            if prepare:
                prepare(d)
            rc = subprocess.run(
                [
                    "unshare",
                    "--net",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    *sys.argv,
                ],
                env=dict(os.environ, REG_TMP=d),
                timeout=int(os.environ.get("LIMIT", 170)),
            ).returncode
        except Exception:
            traceback.print_exc()
            rc = 2
        shutil.rmtree(d, ignore_errors=True)
        sys.exit({0: 0, 10: 1}.get(rc, 2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.chdir(os.environ["REG_TMP"])
        bad = f()
    except Exception:
        traceback.print_exc()
        print("the script failed", flush=True)
        os._exit(2)
    sys.stdout.flush()
    os._exit(10 if bad else 0)


class Cluster:
    def __init__(s, shards, nodes=3, flags=lambda i: [], port=7400, delay=None):
        """With delay, each node is behind a proxy."""
        s.behind = 100 if delay else 0
        for i in range(nodes if delay else 0):
            proxy(port + i, port + i + s.behind, delay)
        s.addrs = [f"127.0.0.1:{port + i}" for i in range(nodes)]
        s.all = ",".join(s.addrs)
        s.shards, s.flags, s.p, s.port = shards, flags, {}, port
        for i in range(nodes):
            s.start(i)
        s.run("init")
        s.well()

    def start(s, i):
        d = f"d{s.port + i}"
        s.p[i] = subprocess.Popen(
            [
                BIN,
                "serve",
                "--data",
                d,
                "--listen",
                f"127.0.0.1:{s.port + i + s.behind}",
                "--advertise",
                s.addrs[i],
                "--join",
                s.all,
                "--shards",
                str(s.shards),
                *s.flags(i),
            ],
            stdout=subprocess.DEVNULL,
            stderr=open(d + ".log", "a"),  # noqa: SIM115
        )

    def env(s):
        return dict(os.environ, TIDELINE_ADDR=s.all)

    def run(s, *a, check=True, timeout=100):
        r = subprocess.run([BIN, *a], capture_output=True, text=True, timeout=timeout, env=s.env())
        if check and r.returncode:
            raise Exception(f"{a}: {r.stdout[-500:]} {r.stderr[-500:]}")
        return r

    def spawn(s, *a, **more):
        return subprocess.Popen([BIN, *a], env=s.env(), **more)

    def well(s):
        end = time.time() + 60
        while time.time() < end:
            r = s.run("status", "--check", check=False)
            if not r.returncode:
                return
            time.sleep(0.2)
        raise Exception(r.stdout + r.stderr)

    def open(s, path, body=None, node=0, headers=None, timeout=40):
        if headers is None:
            headers = {}
        c = http.client.HTTPConnection(s.addrs[node], timeout=timeout)
        c.request("GET" if body is None else "POST", "/v1/" + path, None if body is None else json.dumps(body), headers)
        return c.getresponse()

    def http(s, *a, **more):
        return json.load(s.open(*a, **more))

    def watch(s, query, node=0, **more):
        """Opens a watch, and returns its events."""
        r = s.open("watch?" + query, node=node, **more)
        return (json.loads(line[5:]) for line in r if line.startswith(b"data:"))


def background(f, *a):
    t = threading.Thread(target=f, args=a, daemon=True)
    t.start()
    return t


def proxy(port, to, delay):
    """Relays a port to another. delay(data) says how many seconds late the caller's data is, and all that follows on
    its connection."""
    listener = socket.create_server(("127.0.0.1", port))

    def pump(a, b, delay):
        late, line = 0, queue.Queue()

        def send():
            try:
                while True:
                    due, data = line.get()
                    time.sleep(max(due - time.time(), 0))
                    if not data:
                        return b.shutdown(socket.SHUT_WR)
                    b.sendall(data)
            except OSError:
                pass

        background(send)
        while True:
            try:
                data = a.recv(1 << 16)
            except OSError:
                data = b""
            late = late or delay(data)
            line.put((time.time() + late, data))
            if not data:
                return

    def accept():
        while True:
            a = listener.accept()[0]
            try:
                b = socket.create_connection(("127.0.0.1", to))
            except OSError:
                a.close()
                continue
            for x in (a, b):
                x.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(pump, a, b, delay)
            background(pump, b, a, lambda data: 0)

    background(accept)


def until(f, seconds=15):
    end = time.time() + seconds
    while not (got := f()):
        assert time.time() < end, "waited in vain"
        time.sleep(0.05)
    return got
