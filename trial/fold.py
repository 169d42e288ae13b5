import sys,collections,re
tot=0;g=collections.Counter();leaf=collections.defaultdict(collections.Counter)
roots=['runPacker','runPurger','runIndexer','runKeeper','runJanitor','scrubber).run','appender).run','SaveCheckpoint','gcBgMarkWorker','bgsweep','bgscavenge','storage.','runtime.schedule','heckpoint']
for s in open(sys.argv[1]).read().split('\n\n'):
    l=s.strip().split('\n')
    if not l[0].startswith('tl'): continue
    tot+=1; fr=[x.split(None,1)[-1].replace('github.com/harborline/tideline/internal/','') for x in l[1:]]
    r=next((r for r in roots if any(r in f for f in fr)),None)
    if r and fr:
        g[r]+=1
        sysc=next((f for f in fr if f.startswith('__x64_sys') or f.startswith('asm_exc_page')),None)
        leaf[r][(sysc and sysc[10:]) or fr[0][-16:]]+=1
hz=199*10
print('total',round(tot/hz,2))
for r,n in g.most_common(10): print(r,round(n/hz,3),'|',', '.join(f'{k} {v/hz:.3f}' for k,v in leaf[r].most_common(4) if v/hz>=.02))
