#!/usr/bin/env bash
# Starts or restarts a cluster with two cores for each listener, runs 'bench' once for each further
# argument, and stops it. Needs 32 cores. UP_OPTIONS is passed on to 'up'. QUARRY names another build's command.
# Usage: testing/bench/pinned.sh FOLDER '--keys 50000000 --reads 200000 --writes 20000 --seconds 60' ...
set -euo pipefail

dir=${1:?give a folder for the cluster}
shift
quarry=${QUARRY:-$(dirname "$0")/../../quarry-meta}
mkdir -p "$dir"
rm -f "$dir/cluster.json"

# shellcheck disable=SC2086 # The options are several words.
"$quarry" up --dir "$dir" --voter-cores 0-7 --listener-cores 8-9:10-11:12-13 --ledgerview-cores 14-15 \
  ${UP_OPTIONS:-} >"$dir/up.log" 2>&1 &
up=$!
trap 'kill $up; wait $up || true' EXIT
until [[ -e $dir/cluster.json ]]; do
  kill -0 $up 2>/dev/null || { cat "$dir/up.log"; exit 1; }
  sleep 0.2
done

for options in "$@"; do
  # shellcheck disable=SC2086
  taskset -c 16-31 "$quarry" bench --dir "$dir" $options
done
