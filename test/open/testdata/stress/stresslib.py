"""Shared by the scripts in this folder: namespaces, a cluster with tokens, HTTP calls and a watch on memory."""

import asyncio
import http.client
import json
import os
import resource
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

BIN = os.path.abspath(sys.argv[1])
CONTROL = os.environ.get("CONTROL") == "1"


def main(f, timeout=175):
    if "STRESS_TMP" not in os.environ:
        d = tempfile.mkdtemp()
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
                    "-B",
                    "-u",
                    os.path.abspath(sys.argv[0]),
                    BIN,
                    *sys.argv[2:],
                ],
                env=dict(os.environ, STRESS_TMP=d, STRESS_ROOT=os.getcwd()),
                timeout=timeout,
            ).returncode
        except Exception:
            rc = 2
        if os.environ.get("KEEP"):
            print("kept", d)
        else:
            shutil.rmtree(d, ignore_errors=True)
        sys.exit({0: 0, 10: 1}.get(rc, 2))
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.chdir(os.environ["STRESS_TMP"])
        bad = f()
    except Exception:
        traceback.print_exc()
        print("the script failed")
        os._exit(2)
    sys.stdout.flush()
    os._exit(10 if bad else 0)


class Cluster:
    """Nodes on 127.0.0.1, .2 and so on. A node whose memory passes cap MiB is killed, to spare the machine."""

    def __init__(s, shards, nodes=3, flags=(), tls=True, cap=4096, env=None):
        if env is None:
            env = {}
        s.hosts = [f"127.0.0.{i + 1}" for i in range(nodes)]
        s.addrs = [h + ":7400" for h in s.hosts]
        s.all = ",".join(s.addrs)
        s.flags = ["--shards", str(shards), "--pprof", *flags]
        s.p = {}
        s.tls = tls
        s.root = ""
        s.ssl = None
        s.cap = cap
        s.peak = [0] * nodes
        s.capped = []
        s.env = dict(os.environ, GOMAXPROCS="2", **env)
        if tls:
            subprocess.run([BIN, "certs", "pki", *s.hosts], check=True, capture_output=True)
            s.ssl = ssl.create_default_context(cafile="pki/ca.crt")
            s.ssl.verify_flags &= ~ssl.VERIFY_X509_STRICT
        for i in range(nodes):
            s.start(i)
        threading.Thread(target=s.watch_memory, daemon=True).start()
        s.run("init")
        s.well()
        if tls:
            s.root = s.token("root", "--admin", "*")

    def start(s, i):
        certs = ["--certs", "pki/" + s.hosts[i]] if s.tls else []
        s.p[i] = subprocess.Popen(
            [BIN, "serve", "--data", f"d{i}", "--listen", s.addrs[i], "--join", s.all, *certs, *s.flags],
            stdout=subprocess.DEVNULL,
            stderr=open(f"d{i}.log", "a"),  # noqa: SIM115
            env=s.env,
        )

    def rss(s, i):
        """The node's anonymous resident memory in MiB."""
        try:
            return next(
                int(item.split()[1]) >> 10 for item in open(f"/proc/{s.p[i].pid}/status") if item.startswith("RssAnon")
            )
        except (OSError, StopIteration):
            return 0

    def watch_memory(s):
        while True:
            for i in list(s.p):
                now = s.rss(i)
                s.peak[i] = max(s.peak[i], now)
                if now > s.cap and i not in s.capped:
                    s.capped.append(i)
                    s.p[i].kill()
            time.sleep(0.05)

    def dead(s):
        return [i for i in s.p if s.p[i].poll() is not None]

    def run(s, *a, check=True, token=None, addr=None):
        auth = (
            [] if not s.tls else ["--ca", "pki/ca.crt", "--token", token] if token else ["--certs", "pki/" + s.hosts[0]]
        )
        r = subprocess.run(
            [BIN, *auth, *a],
            capture_output=True,
            text=True,
            timeout=60,
            env=dict(os.environ, TIDELINE_ADDR=addr or s.all),
        )
        if check and r.returncode:
            raise Exception(f"{a}: {r.stdout} {r.stderr}")
        return r

    def token(s, name, *rights):
        t = s.run("token", "create", name, *rights).stdout.strip()
        for i in s.p:
            for _ in range(50):
                if "code" not in s.http("mark?name=x", token=t, node=i):
                    break
                time.sleep(0.1)
        return t

    def well(s, patience=40):
        end = time.time() + patience
        while time.time() < end:
            r = s.run("status", "--check", check=False)
            if not r.returncode:
                return
            time.sleep(0.2)
        raise Exception(r.stdout + r.stderr)

    def conn(s, node=0, timeout=35):
        return (
            http.client.HTTPSConnection(s.addrs[node], context=s.ssl, timeout=timeout)
            if s.tls
            else http.client.HTTPConnection(s.addrs[node], timeout=timeout)
        )

    def open(s, path, body=None, token=None, node=0, conn=None, headers=None, timeout=35):
        if headers is None:
            headers = {}
        c = conn or s.conn(node, timeout)
        c.request(
            "GET" if body is None else "POST",
            path if path[0] == "/" else "/v1/" + path,
            body if body is None or isinstance(body, bytes) else json.dumps(body).encode(),
            {"Authorization": "Bearer " + (token or s.root), **headers},
        )
        return c.getresponse()

    def http(s, *a, **k):
        return json.load(s.open(*a, **k))

    def events(s, *a, **k):
        r = s.open(*a, **k)
        if r.status != 200:
            return iter([json.load(r)])
        return (json.loads(line[5:]) for line in r if line.startswith(b"data:"))

    def live(s, node):
        """The node's live heap in MiB, just after a collection."""
        text = s.open("/debug/pprof/heap?gc=1&debug=1", node=node, timeout=60).read().decode()
        return int(text.split("# HeapAlloc = ")[1].split()[0]) >> 20


class Caller:
    """One HTTP connection, for crowds of them under asyncio."""

    def __init__(s, c, token, node=0):
        s.c, s.token, s.node, s.w = c, token, node, None

    async def dial(s):
        s.r, s.w = await asyncio.open_connection(s.c.hosts[s.node], 7400, ssl=s.c.ssl)
        return s

    def send(s, path, body=None, headers=""):
        data = b"" if body is None else json.dumps(body).encode()
        s.w.write(
            (
                "{} /v1/{} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n{}Content-Length: "
                "{}\r\n\r\n".format("GET" if body is None else "POST", path, s.token, headers, len(data))
            ).encode()
            + data
        )

    async def call(s, path, body=None, headers="", parse=True):
        try:
            if not s.w:
                await s.dial()
            s.send(path, body, headers)
            head = (await s.r.readuntil(b"\r\n\r\n")).lower()
            if b"content-length: " in head:
                left, data = int(head.split(b"content-length: ")[1].split()[0]), b""
                if not parse and b" 200 " in head[:14]:
                    while left:
                        left -= len(await s.r.readexactly(min(left, 1 << 16)))
                    return {}
                data = await s.r.readexactly(left)
            else:
                data = b""
                while True:
                    n = int(await s.r.readline(), 16)
                    data += (await s.r.readexactly(n + 2))[:n]
                    if not n:
                        break
            return json.loads(data)
        except (OSError, EOFError, ValueError) as e:
            s.close()
            return {"code": "BROKEN", "message": repr(e)}

    def close(s):
        if s.w:
            s.w.transport.abort()
        s.w = None


async def callers(c, token, count, node=0):
    all = []
    while len(all) < count:
        all += await asyncio.gather(*[Caller(c, token, node).dial() for _ in range(min(50, count - len(all)))])
    return all


def stubs():
    """Generates the gRPC client from the project's .proto file. It needs grpcio and grpcio-tools."""
    subprocess.run(
        [
            sys.executable,
            "-m",
            "grpc_tools.protoc",
            "-I",
            os.environ["STRESS_ROOT"] + "/api",
            "--python_out=.",
            "--grpc_python_out=.",
            "tideline.proto",
        ],
        check=True,
    )
    sys.path.insert(0, ".")
    import grpc
    import tideline_pb2
    import tideline_pb2_grpc

    def dial(c, token, node=0, options=()):
        trust = grpc.composite_channel_credentials(
            grpc.ssl_channel_credentials(Path("pki/ca.crt").read_bytes()), grpc.access_token_call_credentials(token)
        )
        return tideline_pb2_grpc.TidelineStub(
            grpc.secure_channel(
                c.addrs[node], trust, [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1), *options]
            )
        )

    return grpc, tideline_pb2, dial
