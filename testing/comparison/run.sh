#!/usr/bin/env bash
# Runs systems in turn on the same cores and, given two, prints the ratios. See README.md.
set -euo pipefail
cd "$(dirname "$0")"
: "${JAVA_HOME:?set JAVA_HOME to a JDK 25}"
export VOTER_CORES=${VOTER_CORES:-0-7} REPLICA_CORES=${REPLICA_CORES:-8-9 10-11 12-13}
load_cores=${LOAD_CORES:-14-25}
systems=("$@")
((${#systems[@]})) || systems=(quarry-meta jraft-batched)

rm -rf {quarry,others}/target/lib
mvn -B -q -T 1C -f ../../pom.xml -Ppeers -Dquick -pl testing/comparison/quarry,testing/comparison/others -am package
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT

measure() {
  local system=$1 module=others main=peers.others.Main
  [[ $system != quarry-meta ]] || module=quarry main=peers.quarry.QuarryPeer
  mkdir "$dir/data"
  timeout --foreground 900 taskset -c "$load_cores" "$JAVA_HOME/bin/java" \
    -Xms6g -Xmx6g -Xmn5g -XX:+UseParallelGC -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages \
    @../../tools/launcher/src/main/resources/quarry/meta/launcher/common.flags \
    -Djava.io.tmpdir="$dir/data" -Dorg.slf4j.simpleLogger.defaultLogLevel=error -Dzookeeper.sasl.client=false \
    -cp "$PWD/$module/target/classes:$PWD/$module/target/lib/*" "$main" "$system" "$dir/data" |
    tee -a "$dir/$system" ||
    { find "$dir/data" -maxdepth 2 -name '*.log' -exec tail -n 5 {} +; exit 1; }
  rm -rf "$dir/data"
}

for run in $(seq "${RUNS:-3}"); do
  for system in "${systems[@]}"; do
    echo "== $system, run $run"
    measure "$system"
  done
done
if ((${#systems[@]} == 2)); then
  "$JAVA_HOME/bin/java" -cp harness/target/classes peers.harness.Compare "$dir/${systems[0]}" "$dir/${systems[1]}"
fi
