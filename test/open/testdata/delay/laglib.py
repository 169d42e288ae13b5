"""Real nodes, each in its own network namespace, joined by a switch in this process that delays their packets."""

import fcntl
import http.client
import json
import os
import queue
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

BINARY = os.path.abspath(sys.argv[1])
CONTROL = os.environ.get("CONTROL") == "1"
NODES, CLIENT = 3, 99
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
# Python itself exits 1, so inside its namespaces the script says this when the bug shows.
SHOWN = 10


def main(test: Callable[[], tuple[bool, str]]) -> NoReturn:
    """Runs test in namespaces and a folder of its own. That returns whether the bug showed, and the verdict."""
    if "LAG_TMP" not in os.environ:
        folder = tempfile.mkdtemp()
        apart = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        script = [sys.executable, "-B", "-u", os.path.abspath(sys.argv[0]), BINARY]
        status = subprocess.run(["timeout", "400", *apart, *script], env={**os.environ, "LAG_TMP": folder}).returncode
        shutil.rmtree(folder, ignore_errors=True)
        sys.exit({0: 0, SHOWN: 1}.get(status, 2))
    try:
        sh(f"ip link set lo up && mount -t tmpfs none {os.environ['LAG_TMP']}")
        os.chdir(os.environ["LAG_TMP"])
        shown, verdict = test()
        print(verdict)
        os._exit(SHOWN if shown else 0)
    except Exception:
        traceback.print_exc(file=sys.stdout)
        os._exit(2)


def sh(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def spawn(work: Callable[..., object], *args: object) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


def until(condition: Callable[[], bool], seconds: float, what: str) -> None:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            raise TimeoutError(what)
        time.sleep(0.05)


class Cluster:
    """A founded cluster. round_trip gives the seconds between two of its nodes."""

    def __init__(
        self, round_trip: Callable[[int, int], float], shards: int, flags: Callable[[int], Sequence[str]] = lambda _: ()
    ) -> None:
        self.addrs = [f"10.9.0.{10 + i}:7400" for i in range(NODES)]
        self._round_trip = round_trip
        self._tun = {i: os.open("/dev/net/tun", os.O_RDWR) for i in [*range(NODES), CLIENT]}
        for i, tun in self._tun.items():
            fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"t%d" % i, TUN_WITHOUT_HEADER))
            up = f"ip addr add 10.9.0.{10 + i}/24 dev t{i} && ip link set t{i} mtu 16000 txqueuelen 10000 up"
            if i == CLIENT:
                sh(up)
                continue
            sh(f"mkdir -p /run/netns && ([ {i} != 0 ] || mount -t tmpfs none /run/netns) && ip netns add n{i}")
            sh(f"ip link set t{i} netns n{i} && ip netns exec n{i} sh -c 'ip link set lo up && {up}'")
        for i in self._tun:
            spawn(self._forward, i)
        for i in range(NODES):
            os.mkdir(f"memory{i}")
            serve = [BINARY, "serve", "--insecure", "--shards", str(shards), "--data", f"data{i}", *flags(i)]
            subprocess.Popen(
                ["ip", "netns", "exec", f"n{i}", *serve, "--listen", self.addrs[i], "--join", ",".join(self.addrs)],
                stderr=subprocess.DEVNULL,
                env={**os.environ, "RUNTIME_DIRECTORY": os.path.abspath(f"memory{i}")},
            )
        until(lambda: self._succeeds("init"), 60, "the founding")
        until(lambda: self._succeeds("status", "--check"), 60, "a clean status")

    def _forward(self, sender: int) -> None:
        lines: dict[int, queue.SimpleQueue[tuple[float, bytes]]] = {}
        for receiver, tun in self._tun.items():
            lines[receiver] = queue.SimpleQueue()
            spawn(self._deliver, lines[receiver], tun)
        while packet := os.read(self._tun[sender], 65536):
            receiver = packet[19] - 10
            if packet[0] >> 4 == 4 and receiver in lines:
                delay = 0 if CLIENT in (sender, receiver) else self._round_trip(sender, receiver) / 2
                lines[receiver].put((time.monotonic() + delay, packet))

    @staticmethod
    def _deliver(line: queue.SimpleQueue[tuple[float, bytes]], tun: int) -> None:
        while True:
            due, packet = line.get()
            time.sleep(max(due - time.monotonic(), 0))
            os.write(tun, packet)

    def _succeeds(self, *args: str) -> bool:
        return not subprocess.run([BINARY, *args, "--addr", ",".join(self.addrs)], capture_output=True).returncode

    def post(self, call: str, body: object, node: int = 0) -> Any:
        """Returns the answer. An error has a code."""
        connection = http.client.HTTPConnection(self.addrs[node], timeout=12)
        try:
            connection.request("POST", f"/v1/{call}", json.dumps(body), {"Grpc-Timeout": "10S"})
            return json.load(connection.getresponse())
        except (OSError, http.client.HTTPException) as error:
            return {"code": "NO_ANSWER", "message": repr(error)}
        finally:
            connection.close()
