#!/bin/bash
n=$(( $(cat /tmp/slot 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/slot
T=../candidate/trial
case $n in
1|5) PERF=$([ $n = 5 ] && echo 1) bash $T/calm.sh ./tideline; echo base;;
2) bash $T/calm.sh ./tideline; echo candidate;;
6) PERF=1 bash $T/calm.sh ./tideline; echo candidate;;
4) PERF=1 TL_NOAHEAD=1 TL_DIRECT=1 bash $T/calm.sh ./tideline; echo noahead+direct;;
3) for i in 1 2 3; do for d in start candidate; do echo -n "$d "; ../$d/s.test -test.run NONE -test.bench LoneAppend -test.benchtime 2000x | grep ^Bench; done; done
   for d in start candidate; do (timeout 50 ../$d/s.test -test.run NONE -test.bench BenchmarkPacking -test.benchtime 1x | grep ^Bench | sed "s/^/$d /") & done; wait;;
esac
true
