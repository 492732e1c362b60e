#!/usr/bin/env bash
# Starts or restarts a cluster with two cores for each listener, runs 'bench' once for each further
# argument, and stops it. Needs 32 cores and 64 GiB. UP_OPTIONS is passed on to 'up'. QUARRY names another build's command.
# An argument that starts with 'restart' kills and restarts all listeners early in its run, and needs jq. Give it last.
# The argument - stands for the lines of standard input, so that a caller can choose each run by the last one's result.
# Usage: testing/bench/pinned.sh FOLDER '--keys 50000000 --reads 200000 --writes 20000 --seconds 60' ...
set -euo pipefail

dir=${1:?give a folder for the cluster}
shift
quarry=${QUARRY:-$(dirname "$0")/../../quarry-meta}
: "${VOTER_CORES:=0-7}" "${LISTENER_CORES:=8-9:10-11:12-13}" "${LEDGERVIEW_CORES:=14-15}" "${BENCH_CORES:=16-31}"
mkdir -p "$dir"
rm -f "$dir/cluster.json"

# A new cluster is made with the first run's keys in it, unless its build cannot do that, or they are to come in no order.
if [[ ! -e $dir/shape.json && ${1:-} != *--shuffled* && $("$quarry" bench --help) == *$'\n  create '* ]]; then
  read -ra shape < <(grep -oE -- '--(keys|workload|voters|listeners|base-port)[ =][^ ]+' <<<"${1:-} ${UP_OPTIONS:-}" | xargs)
  # Earlier releases cannot age a store, so no build does.
  [[ $("$quarry" bench create --help) != *--fresh* ]] || shape+=(--fresh)
  "$quarry" bench create --dir "$dir" "${shape[@]}"
fi

# shellcheck disable=SC2086 # The options are several words.
"$quarry" up --dir "$dir" --voter-cores "$VOTER_CORES" --listener-cores "$LISTENER_CORES" --ledgerview-cores "$LEDGERVIEW_CORES" \
  ${UP_OPTIONS:-} >"$dir/up.log" 2>&1 &
up=$!
trap 'kill $(jobs -p) || true; wait' EXIT
until [[ -e $dir/cluster.json ]]; do
  kill -0 $up 2>/dev/null || { cat "$dir/up.log"; exit 1; }
  sleep 0.2
done

# The generator's pauses count as latency. With the default heap it would pause four times a second in a burst.
: "${BENCH_JAVA_OPTS:=${QUARRY_META_JAVA_OPTS:--Xms12g -Xmx12g -Xmn9g}}"
bench() {
  QUARRY_META_JAVA_OPTS=$BENCH_JAVA_OPTS taskset -c "$BENCH_CORES" "$quarry" bench --dir "$dir" "$@"
}
listeners() { jq -r ".nodes[] | select(.role == \"listener\") | $1" "$dir/cluster.json"; }

restart() {
  local warm_up=10 kill_at=2 start=$(($(date +%s) + 10)) generator pid command
  bench "$@" --warm-up $warm_up --start-at $start --timeline "$dir/restart.csv" &
  generator=$!
  until (($(date +%s) >= start + warm_up + kill_at)); do sleep 0.02; done
  listeners .pid | xargs kill -KILL
  for pid in $(listeners .pid); do tail --pid="$pid" --sleep-interval=0.02 -f /dev/null; done
  while read -r command; do
    eval "exec $command" </dev/null >>"$dir/restarted.log" 2>&1 &
  done < <(listeners '.command | @sh')
  wait $generator
  awk -F, -v from=$kill_at '
    NR > 1 && $1 >= from && (row = $3 == 0 && $5 <= 10 ? row + 1 : 0) == 5 { after = $1 - 4 - from; exit }
    END { print "Five seconds in a row with a read p99 within 10 ms began after: " (after == "" ? "never" : after " s") }
  ' "$dir/restart.csv"
}

# shellcheck disable=SC2086
for options in "$@"; do
  case $options in
    restart*) restart ${options#restart} ;;
    -) while read -r line; do bench $line </dev/null; done ;;
    *) bench $options ;;
  esac
done
