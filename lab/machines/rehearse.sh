#!/usr/bin/env bash
# Rehearses a run on separate machines, with a network namespace for each: six nodes in three zones, and two
# machines of clients whose records are merged. It plays the floor, the nodes under the same calm load, and then
# the nodes through the loss of one and of a zone. It needs Linux, iproute2, and root or user namespaces.
#
#   lab/machines/rehearse.sh TIDELINE TIDELINE_FLOOR [SCALE]
set -euo pipefail
[[ ${ISOLATED:-} ]] || ISOLATED=1 exec unshare -rnm "$0" "$@"
tideline=$1 floor=$2 scale=${3:-0.005}
workload=$(dirname "$0")/../../workloads/scale/pipelined.json
work=$(mktemp -d)
servers=()
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

mount -t tmpfs none /run
ip link add switch up type bridge
for machine in 1 2 3 4 5 6 7 8; do
  ip netns add "m$machine"
  ip link add "port$machine" master switch up type veth peer name eth0 netns "m$machine"
  ip -n "m$machine" address add "192.0.2.$machine/24" dev eth0
  ip -n "m$machine" link set eth0 up
  ip -n "m$machine" link set lo up
done
nodes=$(printf '192.0.2.%d:7400,' 1 2 3 4 5 6)
nodes=${nodes%,}

# serve starts a program on the six machines, in place of the last.
serve() {
  if ((${#servers[@]})); then
    kill -9 "${servers[@]}" 2>/dev/null || true
    wait "${servers[@]}" 2>/dev/null || true
  fi
  servers=()
  for machine in 1 2 3 4 5 6; do
    ip netns exec "m$machine" "$1" serve --data "$(mktemp -d -p "$work")" --listen 0.0.0.0:7400 --advertise "192.0.2.$machine:7400" \
      --join "$nodes" --zone "z$(((machine - 1) % 3))" --shards 256 --insecure >"$work/$machine.log" 2>&1 &
    servers+=($!)
  done
}

# silence takes the seconds from the start at which a fault begins and ends, and its machines.
silence() {
  local from=$1 to=$2
  shift 2
  while (($(date +%s) < start + from)); do sleep 0.05; done
  for machine; do ip link set "port$machine" nomaster; done
  while (($(date +%s) < start + to)); do sleep 0.05; done
  for machine; do ip link set "port$machine" master switch; done
}

# play runs the workload from machines 7 and 8 with these flags, and checks their records together.
play() {
  local parts=()
  for part in 1 2; do
    ip netns exec "m$((6 + part))" "$tideline" bench "$workload" --scale "$scale" --addr "$nodes" "$@" \
      --part "$part/2" --start "$(date -u -d "@$start" +%FT%TZ)" --skew 1ms --records "$work/part$part" &
    parts+=($!)
  done
  for pid in "${parts[@]}"; do wait "$pid"; done
  "$tideline" bench merge "$work/part1" "$work/part2"
}

serve "$floor"
start=$(($(date +%s) + 4))
play --floor

serve "$tideline"
ip netns exec m7 "$tideline" init --addr "$nodes"
start=$(($(date +%s) + 4))
play --calm --api thin

start=$(($(date +%s) + 4))
{ silence 17 27 1 && silence 47 57 2 5; } & # Each a second after its event, which the parts print.
play
