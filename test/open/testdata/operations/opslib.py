"""Shared by the scripts in this folder: a network of their own, clusters, commands and HTTP calls."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse

BIN = os.path.abspath(sys.argv[1])
CONTROL = os.environ.get("CONTROL") == "1"


def main(f, limit=175):
    """Runs f in new namespaces. Exits 1 if it returns true, 0 if false, and 2 if it fails."""
    if "OPS_TMP" not in os.environ:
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
                    *sys.argv,
                ],
                env=dict(os.environ, OPS_TMP=d, OPS_ROOT=os.getcwd()),
                timeout=limit,
            ).returncode
        except Exception:
            rc = 2
        if os.environ.get("KEEP"):
            print("kept", d)
        else:
            shutil.rmtree(d, ignore_errors=True)
        sys.exit({0: 0, 10: 1}.get(rc, 2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.chdir(os.environ["OPS_TMP"])
        bad = f()
    except Exception:
        traceback.print_exc()
        print("the script failed", flush=True)
        os._exit(2)
    sys.stdout.flush()
    os._exit(10 if bad else 0)


def old_binary():
    """Returns b18acb5's binary: OLD_BINARY, or one that is built from the repository."""
    if "OLD_BINARY" in os.environ:
        return os.path.join(os.environ["OPS_ROOT"], os.environ["OLD_BINARY"])
    subprocess.run(
        'mkdir old && git -C "$OPS_ROOT" archive b18acb5 | tar -x -C old && cd old && go build -o tideline '
        "./cmd/tideline",
        shell=True,
        check=True,
    )
    return os.path.abspath("old/tideline")


class Refused(Exception):
    def __init__(s, body):
        super().__init__(str(body))
        s.body = body
        s.code = body.get("code")


def call(addr, method, route, timeout=20, **fields):
    c = http.client.HTTPConnection(addr, timeout=timeout + 2)
    headers = {"Grpc-Timeout": f"{timeout * 1000:.0f}m"}
    try:
        if method == "GET":
            c.request("GET", "/v1/" + route + "?" + urllib.parse.urlencode(fields), headers=headers)
        else:
            c.request("POST", "/v1/" + route, json.dumps(fields), headers)
        r = c.getresponse()
        body = json.loads(r.read())
    finally:
        c.close()
    if r.status != 200:
        raise Refused(body)
    return body


def until(f, seconds, what="it"):
    end = time.time() + seconds
    while True:
        v = f()
        if v:
            return v
        if time.time() > end:
            raise Exception(f"waited {seconds} s in vain for {what}")
        time.sleep(0.05)


class Cluster:
    def __init__(s, port, shards=4, *flags, nodes=3, binary=None, init=True):
        s.addrs = [f"127.0.0.1:{port + i}" for i in range(nodes)]
        s.flags = ["--shards", str(shards), *flags]
        s.shards = shards
        s.bin = binary or BIN
        s.p = {}
        for a in s.addrs:
            s.start(a)
        if init:
            s.run("init", "--timeout", "30s")
        s.well()

    all = property(lambda s: ",".join(s.addrs))

    def dir(s, a):
        return "d" + a.split(":")[1]

    def start(s, a, *more):
        s.p[a] = subprocess.Popen(
            [s.bin, "serve", "--data", s.dir(a), "--listen", a, "--join", s.all, *s.flags, *more],
            stdout=subprocess.DEVNULL,
            stderr=open(s.dir(a) + ".log", "a"),  # noqa: SIM115
            env=dict(os.environ, GOMAXPROCS="2"),
        )

    def stop(s, *addrs, sig=signal.SIGTERM):
        ps = [s.p.pop(a) for a in addrs or list(s.p)]
        for p in ps:
            p.send_signal(sig)
        for p in ps:
            p.wait(30)

    def kill(s, *addrs):
        s.stop(*addrs, sig=signal.SIGKILL)

    def wipe(s, *addrs):
        for a in addrs or s.addrs:
            shutil.rmtree(s.dir(a), ignore_errors=True)

    def spawn(s, *a, **k):
        return subprocess.Popen(
            [s.bin, *a],
            **{
                "stdout": subprocess.PIPE,
                "stderr": subprocess.STDOUT,
                "text": True,
                "env": dict(os.environ, TIDELINE_ADDR=s.all),
                **k,
            },
        )

    def run(s, *a, inp=None, check=True, timeout=120):
        r = subprocess.run(
            [s.bin, *a],
            input=inp,
            capture_output=True,
            text=True,
            timeout=timeout,
            env=dict(os.environ, TIDELINE_ADDR=s.all),
        )
        r.said = (r.stdout + r.stderr).strip()
        if check and r.returncode:
            raise Exception(f"{a}: {r.said}")
        return r

    def well(s, seconds=60):
        end = time.time() + seconds
        while time.time() < end:
            r = s.run("status", "--check", check=False)
            if not r.returncode:
                return
            time.sleep(0.2)
        raise Exception(r.said)

    def get(s, route, **f):
        return call(next(iter(s.p)), "GET", route, **f)

    def post(s, route, **f):
        return call(next(iter(s.p)), "POST", route, **f)

    def append(s, stream, *texts, **f):
        return s.post("append", stream=stream, text=list(texts), **f)

    def events(s, stream, **f):
        events = []
        while True:
            page = s.get("read", stream=stream, **f)
            events += page.get("events", [])
            f["after"] = page["cursor"]
            if not page.get("more"):
                return events

    def texts(s, stream, **f):
        return [e.get("text") for e in s.events(stream, **f)]

    def watch(s, seconds, **f):
        """Returns what an HTTP watch delivers in that time, but for progress marks."""
        r = subprocess.run(
            [
                "curl",
                "-sN",
                "--noproxy",
                "*",
                "-m",
                str(seconds),
                f"http://{next(iter(s.p))}/v1/watch?{urllib.parse.urlencode(f)}",
            ],
            capture_output=True,
            text=True,
        )
        got = [json.loads(line[line.index("{") :]) for line in r.stdout.splitlines() if line.startswith(("data:", "{"))]
        return [e for e in got if e.get("type") != "PROGRESS"]
