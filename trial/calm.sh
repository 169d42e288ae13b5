#!/bin/bash
# calm.sh NODEBIN
C=$(dirname $(readlink -f $0))/..
python3 - <<P
import json
w=json.load(open('$C/workloads/calm.json')); w['warmup']='8s'; w['duration']='${DUR:-78}s'
json.dump(w,open('/tmp/calm.json','w'))
P
cp $1 /tmp/tlnode; rm -f /tmp/p.log
$C/tideline bench /tmp/calm.json --scale ${SCALE:-1} --brief --report /tmp/r.json --node-binary /tmp/tlnode >/tmp/out 2>/tmp/p.log &
b=$!
until grep -qE "^ +$((${DUR:-78}-11))s|^ +$((${DUR:-78}-12))s" /tmp/p.log || ! kill -0 $b; do sleep 0.3; done 2>/dev/null
[ -n "$PERF" ] && perf record -F 199 -g -a -o /tmp/perf.data sleep 10 >/dev/null 2>&1
wait $b
[ -n "$PERF" ] && perf script -i /tmp/perf.data -F comm,ip,sym --no-demangle 2>/dev/null > /tmp/perf.txt && python3 $C/trial/fold.py /tmp/perf.txt | cut -c1-150
grep -E '^[0-4] |write and sync|^calm x|^cores|PASS|FAIL' /tmp/out | cut -c1-120 | sed -E 's/^([0-4] .*ms) .*/\1/; s/  +/ /g'
python3 $C/trial/sum.py
