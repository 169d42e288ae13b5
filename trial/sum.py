import re,json,statistics as st
rows=[]
for l in open('/tmp/p.log'):
    m=re.match(r' +(\d+)s .*p99 ([\d.]+) (ms|s) .*servers ([\d.]+)',l)
    if m: rows.append((int(m[1]),float(m[2])*(1000 if m[3]=='s' else 1),float(m[4])))
for a,b in ((2,22),(32,52),(58,200)):
    r=[x for x in rows if a<=x[0]<=b]
    if r: print(f'{a+8}-{r[-1][0]+8}s cores {st.mean(x[2] for x in r):.2f} p99 med {st.median(x[1] for x in r):.0f} max {max(x[1] for x in r):.0f}')
print('p99s',*[round(x[1]) for x in rows])
