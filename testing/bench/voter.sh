#!/usr/bin/env bash
# Measures one voter whose memory, page cache included, is capped at CAP_MIB (default 700). Makes and
# loads it if FOLDER is new, and restarts it cold for each step. Every step runs WRITES (20,000) a second:
#
#   mix      the mix's writes
#   cold     overwrites of loaded keys, chosen uniformly
#   slow     the same, with 1 ms added to every disk read
#   stall    the mix's writes, while a read for another client's write stalls for 500 ms
#   audit    the mix's writes, during an audit
#   backup   the mix's writes, during a backup
#   load     the mix's writes, while LOAD_KEYS more keys are loaded in no order. A stat waits for
#            the apply step, so the slowest stat bounds the longest pause in applying
#
# Needs jq, curl, cc, and the right to make a cgroup under the current one, or under PARENT_GROUP
# (with cgroup v2: a delegated folder that holds no process). QUARRY names another build's command
# for the voter and the backup. RUN_SECONDS is the length of a step, and PORT the voter's first.
# Usage: testing/bench/voter.sh FOLDER KEYS STEP...
set -euo pipefail

dir=$(realpath -m "${1:?give a folder for the cluster}")
keys=${2:?give the number of keys}
shift 2
here=$(dirname "$0")
: "${BENCH:=$here/../../quarry-meta}" "${QUARRY:=$BENCH}"
: "${CAP_MIB:=700}" "${VOTER_CORES:=0-3}" "${BENCH_CORES:=4-7}" "${PORT:=7100}"
: "${WRITES:=20000}" "${RUN_SECONDS:=30}" "${LOAD_KEYS:=$((keys / 2))}"
: "${PARENT_GROUP:=/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)}"
group=$PARENT_GROUP/quarry-meta-$$
voter=$dir/voter-1
seeds=(--seeds "127.0.0.1:$PORT")
readonly STALL_ETAG=Zq7Xw9Kj4Vy2Pf

metric() {
  curl -sf "127.0.0.1:$((PORT + 1))/metrics" | awk -v name="quarry_meta_$1" '$1 == name { printf "%d", $2 }'
}

bench() { taskset -c "$BENCH_CORES" "$BENCH" bench "${seeds[@]}" "$@"; }

write() {
  bench --keys "$keys" --ledgerview none --reads "${reads:-0}" --writes "$WRITES" --warm-up 15 --seconds "$RUN_SECONDS" "$@" 2>&1 |
    grep -v '^  *[0-9]* s: '
}

create() {
  mkdir -p "$dir"
  "$QUARRY" up --dir "$dir" --voters 1 --listeners 0 --base-port "$PORT" >"$dir/up.log" 2>&1 &
  local up=$!
  until [[ -e $dir/cluster.json ]]; do
    kill -0 $up 2>/dev/null || { cat "$dir/up.log"; exit 1; }
    sleep 0.2
  done
  kill "$(jq .ledgerview.pid "$dir/cluster.json")"
  bench --keys "$keys" --load-only
  kill $up
  wait $up || true
}

# Puts the record whose read stalls, between two that keep every other out of its block.
plant() {
  start $NEVER
  head -c 4096 /dev/urandom >"$dir/padding"
  "$BENCH" mb "${seeds[@]}" bench-stall || true
  "$BENCH" put "${seeds[@]}" bench-stall/a --body "$dir/padding"
  "$BENCH" put "${seeds[@]}" bench-stall/key --size 1 --etag $STALL_ETAG
  "$BENCH" put "${seeds[@]}" bench-stall/z --body "$dir/padding"
  stop
}

stop() {
  kill "$pid"
  wait "$pid" || true
}

# start AUDIT_INTERVAL_MS [NAME=VALUE]...
start() {
  jq ".tuning.auditIntervalMs = $1" "$voter/node.json" >"$voter/capped.json"
  shift
  # Pages that are already cached would stay on another group's account.
  find "$voter/data" -type f -exec sync {} + -exec dd if={} iflag=nocache count=0 status=none \;
  (
    echo $BASHPID >"$group/cgroup.procs"
    exec env "$@" taskset -c "$VOTER_CORES" "$QUARRY" node --config "$voter/capped.json"
  ) >"$voter/output.log" 2>&1 &
  pid=$!
  until [[ $(metric ready) == 1 ]]; do
    kill -0 $pid 2>/dev/null || { tail "$voter/output.log"; exit 1; }
    sleep 0.2
  done
}

usage() {
  awk -v tick="$(getconf CLK_TCK)" '
    FILENAME ~ /stat$/ { printf "Voter: %.1f s of CPU", ($14 + $15) / tick }
    /^(read|write)_bytes/ { printf ", %s %d MiB", $1, $2 / 2^20 }
    /^RssAnon/ { printf ", resident %d MiB\n", $2 / 1024 }' "/proc/$pid/"{stat,io,status}
}

# Also says what the voter has used by the end of the warm-up.
alone() {
  write "$@" &
  sleep 17
  usage
  wait $!
}

# Runs a command once the writes have warmed up, and times it.
beside() {
  local writer began
  write &
  writer=$!
  sleep 20
  usage
  began=$EPOCHREALTIME
  "$@" || true
  awk "BEGIN { printf \"It took %.1f s\n\", $EPOCHREALTIME - $began }"
  wait $writer
}

await_audit() {
  local began=$SECONDS
  until (($(metric audited_index) > 0)); do sleep 1; done
  echo "The audit took $((SECONDS - began)) s"
}

mkdir "$group"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rmdir "$group"' EXIT
limit=$group/memory.max
[[ -e $limit ]] || limit=$group/memory.limit_in_bytes
echo "${CAP_MIB}M" >"$limit"
[[ -e $voter ]] || create
cc -O2 -shared -fPIC -o "$dir/slow-reads.so" "$here/slow-reads.c"
readonly NEVER=1000000000000 SHIM=LD_PRELOAD=$dir/slow-reads.so

for step in "$@"; do
  echo "== $step: $(du -sm "$voter/data/state" | cut -f1) MiB of state, $CAP_MIB MiB of memory, load $(cut -d' ' -f1 /proc/loadavg)"
  case $step in
    mix) start $NEVER && alone ;;
    cold) start $NEVER && alone --workload cold-writes ;;
    slow) start $NEVER "$SHIM" SLOW_READ_MICROS=1000 && alone --workload cold-writes ;;
    stall)
      plant >/dev/null 2>&1
      start $NEVER "$SHIM" STALL_TEXT=$STALL_ETAG
      beside "$BENCH" put "${seeds[@]}" bench-stall/key --size 1 --etag e
      echo "Reads stalled: $(grep -c '^A read stalls' "$voter/output.log")"
      ;;
    audit)
      start 1000
      write &
      await_audit
      wait $!
      ;;
    backup)
      start $NEVER
      beside taskset -c "$BENCH_CORES" "$QUARRY" backup "${seeds[@]}" "$dir/backup.qmb"
      rm "$dir/backup.qmb"
      ;;
    load)
      start $NEVER
      reads=200 beside bench --keys $((LOAD_KEYS + RANDOM)) --load-only --shuffled
      ;;
    *) echo "unknown step $step" >&2 && exit 2 ;;
  esac
  usage
  stop
done
