#!/usr/bin/env bash
# Measures a listener whose memory, page cache included, is capped at CAP_MIB (default 800).
# Starts or restarts one voter, one listener and Ledgerview, loads the keys, restarts the listener in
# a new memory cgroup, and runs 'bench' once for each further argument. Needs jq, curl, and the right
# to make a cgroup under the current one, or under PARENT_GROUP (with cgroup v2: a delegated folder
# that holds no process). UP_OPTIONS is passed on to 'up'. QUARRY names another build's command.
# WORKLOAD is loaded and run in place of the mix.
# Usage: testing/bench/capped.sh FOLDER KEYS '--reads 20000 --writes 20000 --seconds 60' ...
set -euo pipefail

dir=${1:?give a folder for the cluster}
keys=${2:?give the number of keys}
shift 2
quarry=${QUARRY:-$(dirname "$0")/../../quarry-meta}
: "${WORKLOAD:=mix}" "${CAP_MIB:=800}" "${VOTER_CORES:=0-1}" "${LISTENER_CORES:=2-3}" "${BENCH_CORES:=4-7}"
: "${PARENT_GROUP:=/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)}"
group=$PARENT_GROUP/quarry-meta-$$
listener=$dir/listener-1

node() { jq -r ".nodes[] | select(.role == \"$1\") | .$2" "$dir/cluster.json"; }
metric() { curl -sf "$(node "$1" http)/metrics" | awk -v name="quarry_meta_$2" '$1 == name { printf "%d", $2 }'; }
bench() { taskset -c "$BENCH_CORES" "$quarry" bench --dir "$dir" --keys "$keys" --workload "$WORKLOAD" "$@"; }

mkdir -p "$dir"
rm -f "$dir/cluster.json"
mkdir "$group"
trap 'kill $(jobs -p) || true; wait; rmdir "$group"' EXIT

# shellcheck disable=SC2086 # The options are several words.
"$quarry" up --dir "$dir" --voters 1 --listeners 1 --voter-cores "$VOTER_CORES" \
  --ledgerview-cores "$BENCH_CORES" ${UP_OPTIONS:-} >"$dir/up.log" 2>&1 &
until [[ -e $dir/cluster.json ]]; do
  kill -0 $! 2>/dev/null || { cat "$dir/up.log"; exit 1; }
  sleep 0.2
done
bench --load-only

uncapped=$(node listener pid)
kill "$uncapped"
tail --pid="$uncapped" -f /dev/null
# Pages that are already cached would stay on another group's account.
find "$listener/data" -type f -exec sync {} + -exec dd if={} iflag=nocache count=0 status=none \;
state_mib=$(du -sm "$listener/data/state" | cut -f1)
limit=$group/memory.max
[[ -e $limit ]] || limit=$group/memory.limit_in_bytes
echo "${CAP_MIB}M" >"$limit"
echo "The listener has $state_mib MiB of state, and $CAP_MIB MiB of memory."

(
  echo $BASHPID >"$group/cgroup.procs"
  exec taskset -c "$LISTENER_CORES" "$quarry" node --config "$listener/node.json"
) >>"$listener/output.log" 2>&1 &
capped=$!
until [[ $(metric listener ready) == 1 ]]; do
  kill -0 $capped 2>/dev/null || { tail "$listener/output.log"; exit 1; }
  sleep 0.2
done

for options in "$@"; do
  # shellcheck disable=SC2086
  bench $options
  echo "So far the listener took $(metric listener reads_total) reads, and the voter $(metric voter reads_total)."
  grep -E '^(read_bytes|VmHWM)' "/proc/$capped/io" "/proc/$capped/status" --no-filename
done
