# shellcheck shell=bash
# Runs the stages of .ci/run. A lane is a function that runs some stages in turn.

logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT

# cpus lists the cores that this process may use, and no more than a container's quota.
mapfile -t cpus < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
if read -r quota period 2>/dev/null </sys/fs/cgroup/cpu.max && [[ $quota != max ]]; then
  cpus=("${cpus[@]:0:(quota + period - 1) / period}")
fi

# stage NAME COMMAND... prints the command's time and go test's closing lines, or all its output if it fails.
stage() {
  local name=$1 log=$logs/$1.log result=ok real user system
  shift
  local TIMEFORMAT='%0R %0U %0S'
  { time "$@" </dev/null >"$log" 2>&1; } 2>"$log.time" || result=FAILED
  read -r real user system < <(tail -n 1 "$log.time")
  {
    flock 9 # Stages may end together.
    printf '=== %-13s %-6s %5d s %6d s of CPU\n' "$name" "$result" "$real" $((user + system)) | tee -a "$logs/results"
    if [[ $result == ok ]]; then
      grep -E '^ok\s|seeds passed' "$log" || true
    else
      cat "$log"
    fi
  } 9>"$logs/lock"
}

# run_lanes LANE:SHARE... runs the lanes side by side, each on its own share of 32 cores, scaled to this
# machine. Real clusters fail when they are starved, so with fewer than 16 cores the lanes take turns.
run_lanes() {
  local lane from=0 to shares=0 pids=()
  if ((${#cpus[@]} < 16)); then
    for lane; do "${lane%:*}"; done
    return
  fi
  # Without job control, bash would start the lanes with SIGINT ignored, and the tests' commands would inherit that.
  set -m
  trap 'kill -- "${pids[@]/#/-}"; exit 1' INT TERM
  for lane; do
    shares=$((shares + ${lane#*:})) to=$((${#cpus[@]} * shares / 32))
    (
      own=${cpus[*]:from:to-from}
      taskset -cp "${own// /,}" "$BASHPID" >/dev/null
      "${lane%:*}"
    ) &
    pids+=($!) from=$to
  done
  set +m
  for lane in "${pids[@]}"; do
    wait "$lane" || echo '=== a lane        FAILED before its last stage' >>"$logs/results"
  done
  trap - INT TERM
}

# report lists every stage again, and fails if any did.
report() {
  echo
  cat "$logs/results"
  echo "=== in all, $SECONDS s on ${#cpus[@]} cores"
  ! grep -q FAILED "$logs/results"
}
