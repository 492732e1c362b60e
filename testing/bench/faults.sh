#!/usr/bin/env bash
# Runs the mix while nodes fail, and prints the slowest read and write around each fault.
# Usage: testing/bench/faults.sh NEW-FOLDER [READS [WRITES]]. UP_OPTIONS is passed on to 'up'.
set -euo pipefail

dir=${1:?give a new folder for the cluster}
readonly WARM_UP=20 SECONDS_PER_FAULT=6
quarry=$(dirname "$0")/../../quarry-meta
mkdir "$dir"

# shellcheck disable=SC2086 # The options are several words.
"$quarry" up --dir "$dir" ${UP_OPTIONS:-} >"$dir/up.log" 2>&1 &
up=$!
trap 'kill $up; wait $up || true' EXIT
until [[ -e $dir/cluster.json ]]; do kill -0 $up && sleep 0.2; done
"$quarry" bench --dir "$dir" --load-only >/dev/null 2>&1

pid() { jq --arg id "$1" '.nodes[] | select(.id == $id).pid' "$dir/cluster.json"; }
first() { "$quarry" status --dir "$dir" --json | jq -r --arg role "$1" '[.nodes[] | select(.role == $role)][0].id'; }
pause() { kill -STOP "$1" && sleep 2 && kill -CONT "$1"; }

nothing() { :; }
transfer_leader() { "$quarry" voter lead --dir "$dir" >/dev/null; }
pause_listener() { pause "$(pid listener-2)"; }
kill_listener() { kill -KILL "$(pid listener-3)"; }
kill_follower() { kill -KILL "$(pid "$(first follower)")"; }
pause_leader() { pause "$(pid "$(first leader)")"; }
kill_leader() { kill -KILL "$(pid "$(first leader)")"; }
faults=(nothing transfer_leader pause_listener kill_listener kill_follower pause_leader kill_leader)

start=$(($(date +%s) + 12))
"$quarry" bench --dir "$dir" --reads "${2:-50000}" --writes "${3:-10000}" --warm-up $WARM_UP --start-at $start \
  --seconds $((${#faults[@]} * SECONDS_PER_FAULT)) --timeline "$dir/timeline.csv" >"$dir/bench.log" 2>&1 &
bench=$!
for i in "${!faults[@]}"; do
  until (($(date +%s) > start + WARM_UP + i * SECONDS_PER_FAULT)); do sleep 0.05; done
  "${faults[i]}"
done
wait $bench

echo "fault            slowest read ms  slowest write ms  failed"
awk -F, -v names="${faults[*]}" -v span=$SECONDS_PER_FAULT '
  NR > 1 { i = int($1 / span) + 1; failed[i] += $3 + $8; if ($6 > r[i]) r[i] = $6; if ($11 > w[i]) w[i] = $11 }
  END { n = split(names, name, " "); for (i = 1; i <= n; i++) printf "%-16s %15.0f %17.0f %7d\n", name[i], r[i], w[i], failed[i] }
' "$dir/timeline.csv"
grep '^Answers' "$dir/bench.log"
