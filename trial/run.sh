#!/bin/bash
# In start/, plays the next three lines of trial/settings. In candidate/, plays one run without switches.
side=$(basename "$PWD"); cd "$(dirname "$0")/.."
[ "$side" = candidate ] && exec ./tideline bench workloads/silent.json --brief 2>/tmp/err
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+3)) > /tmp/n; : > /tmp/out
tail -n +$((n+1)) trial/settings | head -n 3 | while read -r k; do
  echo "## $k" >> /tmp/out; bin=$PWD/tideline; [ "$k" = old ] && bin=$PWD/../start/tideline
  env $(for x in $k; do [[ $x = *=* ]] && echo K_$x; done) ./tideline bench workloads/silent.json --brief --node-binary $bin >> /tmp/out 2>/tmp/err </dev/null
done
python3 trial/sum.py /tmp/out; grep -E 'longest wait|^suspected|^new epoch|false alarms' /tmp/out | cut -c1-110
