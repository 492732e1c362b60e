#!/usr/bin/env bash
# Runs 'faults watch', with revocations, on a cluster with credentials. Meanwhile it kills, pauses and empties
# nodes. 'faults run' cannot use TLS, since its proxies read who is calling.
# Usage: testing/faults/secure.sh NEW-FOLDER BASE-PORT SECONDS [OPTIONS-OF-WATCH]. QUARRY names another build.
set -euo pipefail

dir=${1:?give a new folder} base=${2:?give the first of 15 free ports} seconds=${3:?give a duration}
quarry=${QUARRY:-$(dirname "$0")/../../quarry-meta}
nodes=(voter-1 voter-2 voter-3 listener-1 listener-2)
seeds=127.0.0.1:$base,127.0.0.1:$((base + 3)),127.0.0.1:$((base + 6))
admin=(--seeds "$seeds" --credentials "$dir/cluster/admin")
pids=()

start() {
  local id=${nodes[$1]} command
  if [[ $id == voter-* ]]; then
    command=(node --config "$dir/cluster/$id/node.json" "${@:2}")
  else
    command=(listener --credentials "$dir/$id" --seeds "$seeds" --data-dir "$dir/$id/data" --memory 64MiB
      --listen "127.0.0.1:$((base + 3 * $1))")
  fi
  QUARRY_META_JAVA_OPTS="-Xms256m -Xmx256m" "$quarry" "${command[@]}" >>"$dir/$id.log" 2>&1 &
  pids[$1]=$!
}

end() { kill -KILL "${pids[$1]}" && { wait "${pids[$1]}" 2>/dev/null || true; }; }

# No disk is harmed until the last one has been verified.
await_whole() {
  for _ in {1..90}; do
    "$quarry" status "${admin[@]}" --json 2>/dev/null |
      jq -e '[.nodes[] | select(.ready)] | length == 5' &>/dev/null && return
    sleep 1
  done
  echo "FAILED: the cluster did not recover" && exit 1
}

# A node also loses its list of revocations, which it must then learn from the log.
empty() {
  local folder=$dir/${nodes[$1]}
  [[ ${nodes[$1]} != voter-* ]] || folder=$dir/cluster/${nodes[$1]}
  rm -rf "$folder/data"
  cp "$dir/revoked-at-first.txt" "$folder/revoked.txt"
}

mkdir "$dir"
"$quarry" init "$dir/cluster" --voters "$seeds" --host 127.0.0.1 --memory 64MiB >/dev/null
cp "$dir/cluster/listener/revoked.txt" "$dir/revoked-at-first.txt"
for id in listener-1 listener-2; do
  cp -a "$dir/cluster/listener" "$dir/$id"
  ln -sf ../cluster/listener/access-keys.secret "$dir/$id" # So that a rotation reaches it.
done
trap 'kill -KILL "${pids[@]}" 2>/dev/null' EXIT
for node in "${!nodes[@]}"; do start "$node" --create; done
await_whole

"$quarry" faults watch "${admin[@]}" --authority "$dir/cluster" --history "$dir/history.jsonl.gz" \
  --seconds "$seconds" "${@:4}" >"$dir/watch.log" 2>&1 &
watch=$!
pids+=("$watch")
until grep -q Recording "$dir/watch.log"; do kill -0 $watch && sleep 1; done

SECONDS=0
while ((SECONDS < seconds - 10)); do
  node=$((RANDOM % ${#nodes[@]}))
  case $((RANDOM % 4)) in
    0) echo "pause ${nodes[node]}" && kill -STOP "${pids[node]}" && sleep $((RANDOM % 6)) && kill -CONT "${pids[node]}" ;;
    1) echo "kill ${nodes[node]}" && end $node && sleep $((RANDOM % 6)) && start $node ;;
    2) echo "empty ${nodes[node]}" && end $node && empty $node && start $node ;;
    3)
      echo "kill all"
      for node in "${!nodes[@]}"; do end "$node"; done
      for node in "${!nodes[@]}"; do start "$node"; done
      ;;
  esac
  await_whole
done
wait $watch && code=0 || code=$?
cat "$dir/watch.log"
exit "$code"
