"""Plays silent.json once for each set of letters. A: no routes after a hedge's answer. L: pushes 60 ms later. S: 8 pushes a ms."""
import sys,os,json,subprocess
w=json.load(open('workloads/silent.json')); w.update(warmup='7s',duration='5s'); w['events'][0].update({'at':'3.5s','for':'1.5s'}); json.dump(w,open('/tmp/t.json','w'))
for t in sys.argv[2:]:
    o=subprocess.run(['./tideline','bench','/tmp/t.json','--scale',sys.argv[1],'--brief','--report','/tmp/r.json'],env=dict(os.environ,TRIAL=t),capture_output=True,text=True)
    r=json.load(open('/tmp/r.json')); e=r['events'][0]
    print(t,'wait',round(e['longest_append_wait_ms']),'deliv',round(e['longest_delivery_wait_ms']),'p50',round(r['append_p50_ms'],1),'p99',round(r['append_p99_ms']),'steal',round(r['steal_cores'],2),'viol',r['violations'])
    print('  ',' | '.join(' '.join(l.split()) for l in o.stdout.splitlines() if l.startswith(('suspected','new epoch','held','tail','first'))),flush=True)
