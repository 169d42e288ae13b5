import json,os,subprocess,sys,time,glob,statistics as st
# One of each variant, in turn. Run in the candidate's checkout.
for spec in sys.argv[1:]:
    v,wl,scale,cpus,*flags=spec.split(':')
    node=os.path.abspath('../start/tideline' if v=='040' else 'tideline')
    open('/tmp/n.sh','w').write(f'#!/bin/bash\nexec taskset -c {cpus.split("/")[0]} {node} "$@"\n'); os.chmod('/tmp/n.sh',0o755)
    for f in glob.glob('/tmp/xl.*')+glob.glob('/tmp/r.json'): os.remove(f)
    t=time.time()
    out=subprocess.run(['timeout','-s','INT','50','taskset','-c',cpus.split('/')[-1],'./tideline','bench',f'trial/{wl}.json','--scale',scale,'--node-binary','/tmp/n.sh','--no-stamps','--brief','--report','/tmp/r.json',*flags],env=dict(os.environ,XV=v,XLOG='/tmp/xl',TMPDIR='/dev/shm'),capture_output=True,text=True).stdout
    try:
        r=json.load(open('/tmp/r.json')); T=[float(l.split()[6]) for f in glob.glob('/tmp/xl.*') for l in open(f) if int(l.split()[7])>30]
        print(spec,*[round(r.get(k,0)) for k in 'append_p50_ms append_p99_ms longest_append_wait_ms generator_append_p99_ms'.split()],'%.1f'%r['server_cores'],'T%.0f'%st.median(T or [0]),out.split(' stolen')[0][-4:],'%.0fs'%(time.time()-t),flush=True)
    except Exception as e: print(spec,'failed',out[-60:],flush=True)
