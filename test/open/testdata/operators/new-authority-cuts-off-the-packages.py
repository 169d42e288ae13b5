"""Replaces the authority by the four steps of docs/security.md, while a TypeScript program and `tideline register` each
hold a lease. Both name the same ca.crt by its path. CONTROL=1: the same steps, but the nodes' new certificates are from
the old authority. Run it from the project's root, with node and npm."""

import os
import subprocess

from operatorlib import CONTROL, ROOT, Cluster, Load, main, say, sh, sleep, text, until

HOLDER = """
import { Tideline } from "ROOT/clients/typescript/dist/index.js";
const t = new Tideline(), sleep = (ms) => new Promise((r) => setTimeout(r, ms));
await t.register("svc", "node", { endpoint: "host:1" });
for (;;) {
  const append = t.append("js", "x").then(() => "stored", String);
  console.log(await Promise.race([append, sleep(3000).then(() => "no answer in 3 s")]));
  await sleep(500);
}
""".replace("ROOT", ROOT)


def build(d):
    if not os.environ.get("SKIP_BUILD"):
        sh("npm run prepare >/dev/null" if os.path.isdir("node_modules") else "npm ci >/dev/null")


def f():
    a = Cluster(tls=True, shards=4)
    ips = [m.ip for m in a.m]
    load = Load(a, 2, 0.05)

    def listed():
        return sorted(
            i["instance"]
            for i in a.ok("discover?service=svc&include_unheard=true")["instances"]
            if not i.get("unheard")
        )

    subprocess.Popen(
        ["node", "--input-type=module", "-e", HOLDER],
        env=a.env(),
        stdout=open("js.log", "w"),  # noqa: SIM115
        stderr=open("js.err", "w"),  # noqa: SIM115
    )
    a.bg("register", "svc", "go", "--endpoint", "host:1", "--ttl", "5s")
    until(lambda: listed() == ["go", "node"])
    if CONTROL:
        sh("mkdir new; cp pki/ca.* new")
    a.run("certs", "new", *ips)
    trusts = ["pki/ca.crt"] + [f"pki/{ip}/ca.crt" for ip in ips]
    a.ssl.load_verify_locations("new/ca.crt")
    for t in trusts:
        sh("cat new/ca.crt >> " + t)
    sleep(2)
    for ip in ips:
        sh(f"cp new/{ip}/tls.* pki/{ip}")
    sleep(2)
    for t in trusts:
        sh("cp new/ca.crt " + t)
    sleep(2)
    assert listed() == ["go", "node"]
    for i in range(3):
        a.stop(i)
        a.start(i)
        a.well()
    sleep(25)
    a.well()
    assert not load.check() and not load.lost
    say(text("js.err")[-300:])
    print(
        "expected go and node to be heard; got {}. TypeScript's last append: {}".format(
            listed(), text("js.log").splitlines()[-1]
        )
    )
    return listed() != ["go", "node"]


main(f, build)
