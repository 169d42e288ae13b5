"""Shared by the scripts in this folder. Each runs in namespaces of its own, where every node has a machine
(a network namespace) on one bridge, so that links can be cut. Nothing reaches outside."""

import contextlib
import glob
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

HERE = os.path.dirname(os.path.abspath(__file__))
ROOT = os.getcwd()
BIN = os.path.abspath(sys.argv[1])
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.monotonic()
now = time.monotonic
sleep = time.sleep


def main(f, limit=175):
    """f returns whether the bug showed, or the stated behaviour did not."""
    if "REC_TMP" not in os.environ:
        d = tempfile.mkdtemp()
        os.chmod(d, 0o755)
        try:
            rc = subprocess.run(
                [
                    "unshare",
                    "--net",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-Bu",
                    *sys.argv,
                ],
                env=dict(os.environ, REC_TMP=d),
                stdin=subprocess.DEVNULL,
                timeout=limit,
                start_new_session=True,
            ).returncode
        except Exception:
            traceback.print_exc()
            rc = 2
        shutil.rmtree(d, ignore_errors=True)
        sys.exit({0: 0, 10: 1}.get(rc, 2))
    try:
        assert os.getpid() == 1, "not in a namespace of its own"
        os.chdir(os.environ["REC_TMP"])
        sh(
            "ip link set lo up; mount -t tmpfs none /dev/shm; ip link add br0 address 02:00:00:00:00:fe type bridge; "
            "ip addr add 10.9.0.254/24 dev br0; ip link set br0 up"
        )
        rc = 10 if f() else 0
    except Exception:
        traceback.print_exc()
        print("the script failed")
        rc = 2
    sys.stdout.flush()
    os._exit(rc)


def sh(c):
    subprocess.run(["bash", "-ec", c], check=True)


def say(*a):
    if os.environ.get("V"):
        print(f"{now() - T0:5.1f}", *a)


def brief(r, n=400):
    return "exit {}: {}".format(r.returncode, " ".join((r.stdout + r.stderr).split())[:n])


def text(path):
    return Path(path).read_text() if os.path.exists(path) else ""


def until(f, seconds=30, what="a condition", every=0.1):
    end = now() + seconds
    while now() < end:
        v = f()
        if v:
            return v
        sleep(every)
    if what:
        raise Exception("timed out waiting for " + what)


def spawn(f, *a):
    t = threading.Thread(target=f, args=a, daemon=True)
    t.start()
    return t


def flip(path, at=None):
    with open(path, "r+b") as f:
        at = os.path.getsize(path) // 2 if at is None else at
        f.seek(at)
        b = f.read(1)
        f.seek(at)
        f.write(bytes([b[0] ^ 1]))


class Machine:
    count = 0

    def __init__(s):
        Machine.count += 1
        n = Machine.count
        s.ip = f"10.9.0.{n}"
        s.addr = s.ip + ":7400"
        p = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 9999"], stdout=subprocess.PIPE)
        p.stdout.readline()
        s.enter = ["nsenter", "--net", "-t", str(p.pid)]
        sh(f"ip link add v{n} type veth peer name eth0 netns {p.pid}; ip link set v{n} master br0 up")
        s.sh(f"ip link set lo up; ip addr add {s.ip}/24 dev eth0; ip link set eth0 up")

    def sh(s, c):
        subprocess.run([*s.enter, "bash", "-ec", c], check=True)

    def cut(s, *others):
        ips = ",".join(getattr(o, "ip", o) for o in others)
        s.sh(f"iptables -w -A INPUT -s {ips} -j DROP; iptables -w -A OUTPUT -d {ips} -j DROP")

    def heal(s):
        s.sh("iptables -w -F")


ME = "10.9.0.254"


class Cluster:
    def __init__(
        s,
        name="a",
        nodes=3,
        shards=1,
        flags=(),
        machines=None,
        init=True,
        start=True,
        tls=False,
        each=None,
        binary=None,
    ):
        s.name = name
        s.m = machines or [Machine() for _ in range(nodes)]
        s.addrs = [m.addr for m in s.m]
        s.join = s.all = ",".join(s.addrs)
        s.flags = ["--shards", str(shards), *flags]
        s.p = {}
        s.tls = tls
        s.token = None
        s.each = each or {}
        s.wrap = {}
        s.bin = binary or BIN
        if tls:
            subprocess.run([BIN, "certs", "pki"] + [m.ip for m in s.m], check=True, capture_output=True)
            s.ssl = ssl.create_default_context(cafile="pki/ca.crt")
            s.ssl.verify_flags &= ~ssl.VERIFY_X509_STRICT
        s.certs = ["--certs", "pki/" + s.m[0].ip] if tls else []
        if not start:
            return
        s.start()
        if init:
            s.run("init", "--timeout", "30s", *s.certs)
        if tls:
            s.token = s.run("token", "create", "root", "--admin", "*", *s.certs).stdout.strip()
        s.well()

    def dir(s, i):
        return f"{s.name}{i}"

    def start(s, *which):
        for i in which or range(len(s.m)):
            s.p[i] = subprocess.Popen(
                s.m[i].enter
                + s.wrap.get(i, [])
                + [s.bin, "serve", "--data", s.dir(i), "--listen", s.addrs[i], "--join", s.join]
                + (["--certs", "pki/" + s.m[i].ip] if s.tls else ["--insecure"])
                + s.flags
                + s.each.get(i, []),
                stdout=subprocess.DEVNULL,
                stderr=open(s.dir(i) + ".log", "a"),  # noqa: SIM115
                env=dict(os.environ, GOMAXPROCS="2"),
            )

    def add(s):
        s.m.append(Machine())
        s.addrs.append(s.m[-1].addr)
        s.all = ",".join(s.addrs)
        s.start(len(s.m) - 1)

    def send(s, how, *which):
        for i in which or list(s.p):
            s.p[i].send_signal(how)

    def kill(s, *which, how=signal.SIGKILL):
        s.send(how, *which)
        for i in which or list(s.p):
            s.p[i].wait(40)

    def stop(s, *which):
        s.kill(*which, how=signal.SIGTERM)

    def wipe(s, *which):
        s.kill(*which)
        for i in which:
            shutil.rmtree(s.dir(i))

    def isolate(s, *which):
        for i in which:
            s.m[i].cut(*[m for j, m in enumerate(s.m) if j not in which])

    def heal(s):
        for m in s.m:
            m.heal()

    def env(s, token=None):
        e = dict(os.environ, TIDELINE_ADDR=s.all, GOMAXPROCS="2")
        if s.tls:
            e.update(TIDELINE_CA="pki/ca.crt", TIDELINE_TOKEN=token or s.token or "")
        return e

    def attempt(s, *a, inp=None, on=None, binary=None, token=None):
        return subprocess.run(
            (on.enter if on else []) + [binary or s.bin, *map(str, a)],
            input=inp,
            capture_output=True,
            text=not isinstance(inp, bytes),
            timeout=90,
            env=s.env(token),
        )

    def run(s, *a, **k):
        r = s.attempt(*a, **k)
        if r.returncode:
            raise Exception(f"{a}: {r.stdout[-600:]} {r.stderr[-900:]}")
        return r

    def lines(s, *a, **k):
        return [json.loads(item) for item in s.run(*a, "--json", **k).stdout.splitlines()]

    def bg(s, *a, log="bg.log", on=None):
        return subprocess.Popen(
            (on.enter if on else []) + [s.bin, *map(str, a)],
            stdout=open(log, "a"),
            stderr=subprocess.STDOUT,
            env=s.env(),
            start_new_session=True,
        )

    def append(s, stream, *events):
        return s.ok("append", {"stream": stream, "text": list(events)})

    def read(s, stream, *a):
        """The stream's payloads, and the error if the read failed."""
        r = s.attempt("read", stream, "--timeout", "5s", *a)
        return r.stdout.splitlines(), " ".join(r.stderr.split())[:250] if r.returncode else ""

    def clean(s, *a):
        return not s.attempt("status", "--check", *s.certs, *a).returncode

    def well(s, seconds=60):
        if not until(s.clean, seconds, None, 0.2):
            raise Exception(s.attempt("status", *s.certs).stdout)

    def replicas(s, shard=0, node=None):
        """The nodes of a shard's open epoch, the writer first."""
        return [
            s.addrs.index(a)
            for a in s.ok("status?shards=true", node=node)["shard_list"][shard]["epochs"][-1]["replicas"]
        ]

    def recover(s, survivor, *a, refill=True):
        lost = [i for i in range(len(s.m)) if i != survivor]
        last = []

        def done():
            last[:] = [
                s.attempt(
                    "recover", "--addr", s.addrs[survivor], "--lost", ",".join(s.addrs[i] for i in lost), *s.certs, *a
                )
            ]
            return not last[0].returncode

        if not until(done, 45, None, 0.5):
            raise Exception(brief(last[0]))
        say(brief(last[0], 1500))
        if refill:
            s.start(*lost)
            s.well()
        return last[0]

    def open(s, route, body=None, node=None, timeout=15, headers=None, token=None, source=None):
        if headers is None:
            headers = {}
        host, port = s.addrs[next(i for i in sorted(s.p) if s.p[i].poll() is None) if node is None else node].split(":")
        k = dict(timeout=timeout, source_address=source and (source, 0))
        c = (
            http.client.HTTPSConnection(host, int(port), context=s.ssl, **k)
            if s.tls
            else http.client.HTTPConnection(host, int(port), **k)
        )
        if token or s.token:
            headers = dict(headers, Authorization="Bearer " + (token or s.token))
        c.request(
            "GET" if body is None else "POST",
            route if route[0] == "/" else "/v1/" + route,
            body if body is None or isinstance(body, bytes) else json.dumps(body).encode(),
            headers,
        )
        return c, c.getresponse()

    def http(s, *a, **k):
        """The answer's fields, with its HTTP status, which is 0 if there was none."""
        try:
            c, r = s.open(*a, **k)
            b = r.read()
            c.close()
        except (OSError, http.client.HTTPException) as e:
            return {"status": 0, "code": "NO_ANSWER", "message": repr(e)}
        try:
            return dict(json.loads(b), status=r.status)
        except Exception:
            return {"status": r.status, "body": b.decode(errors="replace")}

    def ok(s, *a, **k):
        r = s.http(*a, **k)
        if r["status"] != 200:
            raise Exception(f"{a!s:.200}: {r}")
        return r

    def events(s, *a, **k):
        return Events(*s.open(*a, **dict(k, timeout=170)))

    def register(s, service, instance, ttl=10000, top=None, node=None, **k):
        if top is None:
            top = {}
        return s.ok(
            "register",
            dict(
                top,
                registration=dict({"service": service, "instance": instance, "endpoint": "host:1", "ttl_ms": ttl}, **k),
            ),
            node=node,
        )


class Events(list):
    """Server-sent events, collected in the background. Each also has when it came, its id and its name."""

    def __init__(s, c, r):
        s.sock = c.sock
        s.c = c
        s.status = r.status
        s.ended = False
        spawn(s.pump, r)

    def pump(s, r):
        extra = {}
        try:
            for line in r:
                k, _, v = line.decode().rstrip("\n").partition(": ")
                if k == "data":
                    s.append(dict(json.loads(v), at=now(), **extra))
                    extra = {}
                elif k in ("id", "event"):
                    extra["sse_" + k] = v
        except Exception:
            pass
        s.ended = True

    def of(s, *types):
        return [e for e in list(s) if e.get("type") in types]

    def close(s):
        with contextlib.suppress(Exception):
            s.sock.shutdown(socket.SHUT_RDWR)


def archive(d="arc"):
    os.makedirs(d, exist_ok=True)
    return "file://" + os.path.abspath(d)


def objects(kind, d="arc"):
    return sorted(glob.glob(f"{d}/*/*/*.{kind}"))


def late(c, route, body):
    """Sends a call with a timeout of 1 s through a proxy that stalls, and gives it up. The result lets the proxy go
    on."""
    server = socket.create_server(("127.0.0.1", 0))
    caller = http.client.HTTPConnection(*server.getsockname(), timeout=1)
    caller.request("POST", "/v1/" + route, json.dumps(body), {"Grpc-Timeout": "1S"})
    held = server.accept()[0]
    try:
        caller.getresponse()
    except TimeoutError:
        caller.close()

    def release():
        with socket.create_connection((c.m[0].ip, 7400), 10) as node:
            node.sendall(held.recv(65536))
            say(node.recv(65536)[-300:])

    return release


def holders(c, site, n, ttl="3s", *flags):
    """Starts n `tideline register` on a machine. The result waits until all are heard, and counts those that still have
    their first incarnation."""
    for i in range(n):
        c.bg("register", "web", f"i{i}", "--endpoint", "host:1", "--ttl", ttl, *flags, on=site)

    def live():
        found = c.ok("discover?service=web&include_unheard=true")["instances"]
        heard = {(i["instance"], i["incarnation"]) for i in found if not i.get("unheard")}
        return heard if len(heard) == n else None

    first = until(live)
    sleep(2)
    return lambda: len(first & until(live, 60))


def late_command(c, marker, *command, skip=0):
    """Runs a command through a balancer that stalls once it has passed marker skip times and meets it again.
    Returns how the command ended, and a function that lets the balancer go on."""
    server = socket.create_server((ME, 0))
    go = threading.Event()
    met = []
    site = Machine()
    site.sh(f"iptables -w -A OUTPUT ! -d {ME} -j REJECT")

    def pump(source, sink, up):
        try:
            while b := source.recv(65536):
                if up and marker.encode() in b:
                    met.append(b)
                    if len(met) > skip:
                        go.wait()
                with contextlib.suppress(OSError):
                    sink.sendall(b)
        except OSError:
            pass
        if up:
            sleep(0.5)
            sink.shutdown(socket.SHUT_WR)

    def serve():
        while True:
            caller = server.accept()[0]
            node = socket.create_connection((c.m[c.replicas()[0]].ip, 7400))
            spawn(pump, caller, node, True)
            spawn(pump, node, caller, False)

    spawn(serve)
    r = c.attempt(*command, "--addr", "{}:{}".format(*(server.getsockname())), "--timeout", "3s", on=site)
    say(brief(r))
    return r, lambda: (go.set(), sleep(1.5))
