"""Shared by the scripts in this folder: namespaces, clusters and commands."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BIN = os.path.abspath(sys.argv[1])
CONTROL = os.environ.get("CONTROL") == "1"


def main(f):
    if "OP_TMP" not in os.environ:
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
                    *sys.argv,
                ],
                env=dict(os.environ, OP_TMP=d),
                timeout=170,
            ).returncode
        except Exception:
            rc = 2
        shutil.rmtree(d, ignore_errors=True)
        sys.exit({0: 0, 10: 1}.get(rc, 2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.chdir(os.environ["OP_TMP"])
        bad = f()
    except Exception:
        traceback.print_exc()
        print("the script failed")
        sys.exit(2)
    sys.exit(10 if bad else 0)


class Cluster:
    def __init__(s, port, shards, binary=None, init=True, flags=()):
        s.flags = list(flags)
        s.addrs = [f"127.0.0.1:{port + i}" for i in range(3)]
        s.all = ",".join(s.addrs)
        s.shards = shards
        s.bin = binary or BIN
        s.p = {}
        for a in s.addrs:
            s.start(a)
        if init:
            s.run("init")
        s.well()

    def dir(s, a):
        return "d" + a.split(":")[1]

    def start(s, a):
        s.p[a] = subprocess.Popen(
            [s.bin, "serve", "--data", s.dir(a), "--listen", a, "--join", s.all, "--shards", str(s.shards), *s.flags],
            stdout=subprocess.DEVNULL,
            stderr=open(s.dir(a) + ".log", "a"),  # noqa: SIM115
        )

    def stop(s):
        for p in s.p.values():
            p.terminate()
        for p in s.p.values():
            p.wait(30)

    def run(s, *a, inp=None, check=True):
        r = subprocess.run(
            [s.bin, *a],
            input=inp,
            capture_output=True,
            text=True,
            timeout=60,
            env=dict(os.environ, TIDELINE_ADDR=s.all),
        )
        if check and r.returncode:
            raise Exception(f"{a}: {r.stdout} {r.stderr}")
        return r

    def json(s, *a, **k):
        return [
            json.loads(line)
            for line in s.run(*a, "--json", **k).stdout.splitlines()
            if json.loads(line).get("type") == "event"
        ]

    def well(s):
        end = time.time() + 40
        while time.time() < end:
            r = s.run("status", "--check", check=False)
            if not r.returncode:
                return
            time.sleep(0.2)
        raise Exception(r.stdout + r.stderr)

    def bg(s, *a, log="bg.log"):
        return subprocess.Popen(
            [s.bin, *a], stdout=open(log, "a"), stderr=subprocess.STDOUT, env=dict(os.environ, TIDELINE_ADDR=s.all)
        )

    def http(s, route, body=None, node=0):
        import urllib.error
        import urllib.request

        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            r = opener.open(
                f"http://{s.addrs[node]}/v1/{route}",
                None if body is None else json.dumps(body).encode(),
                timeout=30,
            )
        except urllib.error.HTTPError as e:
            r = e
        return dict(json.load(r), status=r.status)


def text(path):
    return Path(path).read_text() if os.path.exists(path) else ""


def until(f, seconds=20):
    end = time.time() + seconds
    while time.time() < end:
        if f():
            return
        time.sleep(0.05)
    raise Exception("timed out")
