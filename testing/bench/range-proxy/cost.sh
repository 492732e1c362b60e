#!/usr/bin/env bash
# Prints HAProxy's CPU time for a request with an empty reply, with and without owner.lua, in front
# of one nginx that stands in for twenty listeners.
# Needs haproxy, nginx and h2load.
# Usage: testing/bench/range-proxy/cost.sh FOLDER
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
mkdir -p "${1:?give a folder}" && cd "$1"
trap 'kill $(jobs -p)' EXIT
requests=100000

paths() {
  awk -v count="$1" 'BEGIN { srand(count); while (count--) printf \
    "/lake-%05d/warehouse/events/dt=2024-06-%02d/%08x/part-00000.parquet\n", 40000 ^ rand(), 30 * rand(), 2e9 * rand() }'
}
paths 4096 | LC_ALL=C sort | awk '{ print $1, "listener-" 1 + int(20 * rand()) }' >ranges
paths 50000 | sed 's|^|http://127.0.0.1:7480|' >urls
echo 'daemon off; pid nginx.pid; events { worker_connections 4096; }
  http { access_log off; keepalive_requests 1000000; server { listen 127.0.0.1:7481 http2; return 200; } }' >nginx.conf
nginx -p . -e nginx.log -c nginx.conf &

for turn in plain lua plain lua plain lua; do
  {
    printf '%s\n' global 'nbthread 1' "lua-load-per-thread $here/owner.lua" defaults 'mode http' \
      'timeout connect 3s' 'timeout client 9s' 'timeout server 9s' \
      'listen s3' 'bind 127.0.0.1:7480' 'balance leastconn' 'http-reuse always'
    [[ $turn == plain ]] || echo 'use-server %[path,url_dec,lua.owner] if TRUE'
    seq -f 'server listener-%g 127.0.0.1:7481 proto h2' 20
  } >haproxy.cfg
  RANGES=ranges haproxy -f haproxy.cfg &
  sleep 0.5
  # h2load counts a status without a reason phrase as a failure.
  curl --silent --head --noproxy '*' "$(head -1 urls)" | grep ^HTTP
  h2load --h1 -c 64 -n $requests -i urls | grep ^requests
  echo "$turn: $(awk -v n=$requests '{ printf "%.1f", $1 / n / 1000 }' /proc/$!/schedstat) µs a request"
  kill $!
  wait $! || true
done
