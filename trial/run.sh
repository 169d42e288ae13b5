#!/bin/bash
# Plays the next few lines of trial/settings.
cd "$(dirname "$0")/.."; n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+$1)) > /tmp/n; : > /tmp/out
tail -n +$((n+1)) trial/settings | head -n $1 | while read -r k; do
  echo "## $k" >> /tmp/out; bin=$PWD/tideline; [ "$k" = old ] && bin=$PWD/../start/tideline
  env $(for x in $k; do [[ $x = *=* ]] && echo K_$x; done) ./tideline bench trial/c.json --brief --node-binary $bin >> /tmp/out 2>/tmp/err </dev/null
done
python3 trial/sum.py /tmp/out
