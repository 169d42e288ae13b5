"""Plays silent.json without its fault for each keepalive gap, and counts the gaps that two nodes saw together."""
import sys,os,json,re,glob,subprocess,shutil,collections
w=json.load(open('workloads/silent.json')); w.update(duration=sys.argv[1],events=[]); json.dump(w,open('/tmp/gaps.json','w'))
for k in sys.argv[3:]:
    d=f'/tmp/gapdata{os.getpid()}'; shutil.rmtree(d,ignore_errors=True)
    o=subprocess.run(['./tideline','bench','/tmp/gaps.json','--scale',sys.argv[2],'--data',d,'--json','--no-stamps'],env=dict(os.environ,KGAP=k),capture_output=True,text=True)
    r=json.loads(o.stdout.splitlines()[-1]); raw=[]; by=collections.defaultdict(list)
    for f in glob.glob(d+'/**/*.log',recursive=True):
        if os.path.getsize(f)>3e7: continue
        for m in re.finditer(r'GAP peer=(\S+) us=(\d+) at=(\d+) least=(\d+)',open(f,errors='ignore').read()):
            by[m[1]].append((int(m[3])-int(m[4]),int(m[2])-int(m[4]),f)); raw.append((int(m[3]),int(m[2])))
    t0=min(g[0] for v in by.values() for g in v)+6e6; joint=[]; one=[]
    for v in by.values():
        v=sorted(g for g in v if g[0]>t0); i=0
        one+=[g[1] for g in v]
        while i<len(v):
            j=i
            while j<len(v) and v[j][0]-v[j][1]<v[i][0]-2000: j+=1
            j=max(j,i+1); best={}
            for g in v[i:j]: best[g[2]]=max(best.get(g[2],0),g[1])
            if len(best)>1: joint.append(sorted(best.values())[-2])
            i=j
    h=lambda v:' '.join(f'{t}:{sum(x>t*1000 for x in v)}' for t in (6,8,10,12,14,16,20,24,30))
    print(k,'p50',round(r['append_p50_ms'],1),'p99',round(r['append_p99_ms']),'cores',round(r['server_cores'],1),'steal',round(r['steal_cores'],2),'fa',r.get('false_alarms'),'\n raw',h([g for t,g in raw if t>t0]),'\n one',h(one),'\n two',h(joint),flush=True)
    shutil.rmtree(d)
