"""trial.py SECONDS VARIANT...: plays a short silent.json with each variant in turn. `old` is ../start's nodes."""
import glob, json, os, re, subprocess, sys, tempfile, time
w = json.load(open("workloads/silent.json"))
w.update(warmup="6s", duration="11s")
w["events"] = [{"at": at, "do": "isolate", "node": "busiest", "for": "400ms"} for at in ("3500ms", "7s", "10400ms")]
json.dump(w, open("short.json", "w"))
began, variants, took = time.time(), sys.argv[2:], 0
n = int(open("next").read()) if os.path.exists("next") else 0
while time.time() - began + took < float(sys.argv[1]):
    v, t, d = variants[n % len(variants)], time.time(), tempfile.mkdtemp()
    n += 1
    open("next", "w").write(str(n))
    cmd = ["./tideline", "bench", "short.json", "--brief", "--report", d + "/r.json"] + os.environ.get("MORE", "").split()
    if v == "old":
        cmd += ["--node-binary", os.path.abspath("../start/tideline")]
    p = subprocess.run(cmd, env=dict(os.environ, TRIAL=v, TRIAL_DIR=d), capture_output=True, text=True)
    took = time.time() - t
    try:
        r = json.load(open(d + "/r.json"))
        e = r["events"][0]
        steps = " ; ".join("L%.0f@%.0f n%d " % (x["longest_append_wait_ms"], 1000 * (x["longest_append_due_s"] - x["at_s"]), x.get("failover", {}).get("shards", 0)) + " ".join("%s%.0f/%.0f" % (s["what"][:2], s["median_ms"], s["last_ms"]) for s in x.get("failover", {}).get("steps", []) if s["what"][:2] in ("su", "ne", "al")) for x in r["events"])
        rows = [list(map(int, l.split())) for f in glob.glob(d + "/t*") for l in open(f)] or [[0, 0, 0]]
        end = max(x[0] for x in rows)
        q = lambda i: "/".join("%.1f" % (s[int(k * (len(s) - 1))] / 1e6) for s in [sorted(x[i] for x in rows if x[0] > end - 7000)] for k in (.5, .9, 1))
        stolen = re.search(r"([0-9.]+) stolen", p.stdout)
        print("%s L%.0f@%.0f calm %.1f/%.0f/%.0f c%.1f st%s lag%.0f fs%.0f T%s g%s | %s | %.0fs rc%d" % (v, e["longest_append_wait_ms"], 1000 * (e["longest_append_due_s"] - e["at_s"]),
              r["append_p50_ms"], r["append_p99_ms"], r["append_p999_ms"], r["server_cores"], stolen and stolen[1], r["generator_lag_p99_ms"], r["fsync_p99_ms"], q(1), q(2), steps, took, p.returncode), flush=True)
    except Exception as x:
        print(v, "failed", repr(x), p.stderr[-150:], p.stdout[-300:], flush=True)
