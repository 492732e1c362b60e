#!/usr/bin/env bash
# Measures a two-core listener over S3 with TLS: its CPU time for a request, directly and behind deploy/haproxy, and then
# the highest rate behind the proxy within a p99 of 10 ms. Every answer is checked. journal/s3-path.md has the method.
# 'ranges' runs alone. It counts the disk pages of a read, with and without routing, among FLEET listeners that each have
# as much memory for a key as 16 GiB gives two billion keys.
# Results go to standard output, and each round's figures to standard error. The settings below come from the environment.
# With EARLIER, other builds, each behind its own proxy files, take turns with this one on the same cores, as nginx does.
# Needs an idle machine with 16 cores, gcc, OpenSSL 3 with its headers, curl, jq, haproxy and nginx.
# Usage: [EARLIER='FOLDER...'] testing/bench/s3.sh [direct] [head] [list] [page] [number] [ranges]
set -euo pipefail

bench=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
: "${BUILD:=$bench/../..}" "${KEYS:=3000000}" "${PORT:=27100}" "${WARM:=20}" "${ROUND:=6}" "${ROUNDS:=5}" "${STEP:=30}"
: "${RATES:=10000 15000 20000 25000 30000 40000 50000 60000 80000}"
: "${FLEET:=20}" "${FLEET_CORES:=16-31}" "${FLEET_RATE:=20000}"
: "${VOTER_CORES:=0-1}" "${LISTENER_CORES:=2-3}" "${PROXY_CORES:=4-11}" "${LOAD_CORES:=12-15}"
# A build's ports, from its first.
json=1 s3=2 listener_native=10 listener_json=11 listener_s3=12 proxied=30
nginx_port=$((PORT - 1)) quarry_port=$((PORT - 2))
# Just under the mean, when 43 connections send batches of 21 and one sends the canary.
WRITES_A_REQUEST=20
declare -A first_port listener proxy
listener_flags='-Xmx1g -Xms1g' listener_memory=512MiB listener_ports=()

start() {
  local name=$1 cores=$2
  shift 2
  taskset -c "$cores" "$@" >"$work/$name.log" 2>&1 &
}

await() {
  for _ in {1..240}; do
    curl -sf --noproxy '*' -o /dev/null --cacert "$work/$1/admin/ca.pem" --resolve "s3.test:$2:127.0.0.1" "https://s3.test:$2/readyz" && return
    sleep 0.5
  done
  tail "$work"/*.log >&2
  exit 2
}

# Becomes the generator, so call it in a subshell. Arguments: the build's name, a credential, a port, and options.
send() {
  set -a
  # shellcheck disable=SC1090
  . "$work/$1/$2/keys.env"
  exec taskset -c "$LOAD_CORES" "$work/s3-load" keys="$KEYS" canary="$work/$1/canary" port=$((${first_port[$1]} + $3)) "${@:4}"
}

prepare() {
  ulimit -Sn "$(ulimit -Hn)"
  work=$(mktemp -d)
  PROXY_SECRET=$(openssl rand -hex 16)
  export PROXY_SECRET
  trap '{ kill -9 $(jobs -p); wait; } 2>/dev/null || true; rm -rf "$work"' EXIT
  gcc -O2 -o "$work/s3-load" "$bench/s3-load.c" -lssl -lcrypto -lm -pthread
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout "$work/s3.pem.key" -out "$work/s3.pem" \
    -subj /CN=s3.test -days 2 2>/dev/null
  : >"$work/limited-keys.txt"
  cat >"$work/nginx.conf" <<END
daemon off; master_process off; pid nginx.pid; error_log stderr; events { worker_connections 16000; }
http {
  access_log off; keepalive_requests 1000000000; client_header_buffer_size 4k;
  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
  ssl_protocols TLSv1.2 TLSv1.3; ssl_ecdh_curve X25519:prime256v1; ssl_certificate s3.pem; ssl_certificate_key s3.pem.key;
  server { listen 127.0.0.1:$nginx_port ssl backlog=4096; return 200; }
  server { listen 127.0.0.1:$quarry_port ssl backlog=4096; return 299; } # Stands in for Quarry.
}
END
  start nginx "$LISTENER_CORES" nginx -e stderr -p "$work" -c nginx.conf
  nginx=$!
}

# Arguments: the build's name, its command, and the listener's number. The first has the ports that are named above.
start_listener() {
  local port=$((${first_port[$1]} + ($3 == 1 ? listener_native : proxied + 3 * $3)))
  QUARRY_META_JAVA_OPTS="$listener_flags ${QUARRY_META_JAVA_OPTS:-}" start "$1-listener-$3" "$LISTENER_CORES" "$2" listener \
    --id "listener-$3" --credentials "$work/$1/listener" --seeds "127.0.0.1:${first_port[$1]}" --listen "127.0.0.1:$port" \
    --data-dir "$work/$1/listener-$3" --memory "$listener_memory" --log-retention 64MiB
  listener_ports+=("$port")
}

# Arguments: a name, the build's folder, and its first port.
start_build() {
  local name=$1 quarry=$2/quarry-meta port=$3 dir=$work/$1
  first_port[$name]=$port
  "$quarry" init "$dir" --voters "127.0.0.1:$port" --host s3.test --log-retention 128MiB --snapshot-rate 200MiB >/dev/null
  "$quarry" credentials add "$dir" jobs --role read --bucket 'tenant-*' >/dev/null
  # With this file, the proxy takes one pass. Releases before 0.6.0 ignore it.
  (umask 077 && echo "{\"store\": \"https://127.0.0.1:$quarry_port\", \"proxySecrets\": [\"$PROXY_SECRET\"]}" >"$dir/listener/forwarding.json")
  QUARRY_META_JAVA_OPTS='-Xmx1g -Xms1g' start "$name-voter" "$VOTER_CORES" "$quarry" node --config "$dir/voter-1/node.json" --create
  start_listener "$name" "$quarry" 1
  listener[$name]=$!
  await "$name" $((port + json))
  (send "$name" admin $s3 mode=mb keys=40000 conns=2 >/dev/null)
  (send "$name" admin $json mode=load conns=6 >/dev/null)
  "$quarry" ls --seeds "127.0.0.1:$port" --credentials "$dir/admin" --json | jq -r .name |
    QUARRY_META_SEEDS=127.0.0.1:$port QUARRY_META_CREDENTIALS=$dir/admin xargs "$bench/../cases/proxy/mark-for-stand-in"
  await "$name" $((port + listener_json))
  sed "s|:443 ssl|127.0.0.1:$((port + proxied)) ssl curves X25519:P-256|; /listener-2/d
    s|10.0.1.1:7102|127.0.0.1:$((port + listener_s3)) port $((port + listener_json))|; s|10.0.2.1:443|127.0.0.1:$quarry_port|
    s|quarry-meta-ca.pem|$name/admin/ca.pem|; s|quarry-ca.pem|s3.pem|; s|/etc/haproxy|$work|" "$2/deploy/haproxy/site.cfg" >"$dir/site.cfg"
  S3_DOMAIN=s3.test PROXY_NAME=$dir/proxy start "$name-proxy" "$PROXY_CORES" haproxy -db -f "$2/deploy/haproxy/haproxy.cfg" -f "$dir/site.cfg"
  proxy[$name]=$!
}

# Overwrites keys at this rate a second, and sets $writer. A canary among them lets readers check freshness.
start_writes() {
  LOAD_CORES=$VOTER_CORES send "$1" admin $json mode=write conns=44 rate=$(($2 / WRITES_A_REQUEST)) batch=21 secs="$3" label=writes >"$work/$1-writes.log" &
  writer=$!
}

# One turn-taker of a row. Arguments: a name, a port, and options.
measure() {
  if [[ $1 == nginx ]]; then
    send this jobs $((nginx_port - PORT)) label=nginx check=0 pids="cpu:$nginx" "${@:3}"
  else
    send "$1" jobs "$2" label="$1" pids="cpu:${listener[$1]},proxy:${proxy[$1]}" "${@:3}"
  fi
}

# Prints median microseconds of CPU. Arguments: a title, a port, the generator's options, and the names that take turns.
row() {
  local title=$1 port=$2 options name pid slot turns
  read -ra options <<<"$3"
  shift 3
  for name in "$@"; do
    (measure "$name" "$port" "${options[@]}" secs="$WARM" >/dev/null)
    : >"$work/$name.rounds"
  done
  for _ in $(seq "$ROUNDS"); do
    slot=0 turns=()
    options+=(slots=$# warm=0 secs="$ROUND" at=$(($(date +%s) + 2)))
    for name in "$@"; do
      measure "$name" "$port" "${options[@]}" slot=$((slot++)) >>"$work/$name.rounds" &
      turns+=($!)
    done
    for pid in "${turns[@]}"; do wait "$pid"; done
  done
  for name in "$@"; do cat "$work/$name.rounds"; done >&2
  for name in "$@"; do
    report "$title" cpu "$name" "$1"
    [[ $port != "$proxied" ]] || report "$title, the proxy's share" proxy "$name" "$1"
  done
}

# Arguments: a title, whose CPU, a name, and the name to compare it with.
report() {
  printf '%s, %s: %s us, %s of the first\n' "$1" "$3" "$(median "$2" "$3")" \
    "$(awk "BEGIN { printf \"%.2f\", $(median "$2" "$3") / $(median "$2" "$4") }")"
}

median() { sed -E "s/.* $1=([0-9.]+)us.*/\\1/" "$work/$2.rounds" | sort -g | sed -n "$(((ROUNDS + 1) / 2))p"; }

cpu() {
  local name writers=()
  for name in "${builds[@]}"; do
    start_writes "$name" 2000 9999
    writers+=("$writer")
  done
  case $1 in
    direct) row 'HeadObject, direct' $listener_s3 'mode=head conns=512 threads=2' nginx "${builds[@]}" ;;
    head) row 'HeadObject through the proxy' $proxied 'mode=head conns=256 threads=2 ramp=200' "${builds[@]}" ;;
    list) row 'List of 20 through the proxy' $proxied 'mode=list20 conns=256 threads=2 ramp=200' "${builds[@]}" ;;
    page) row 'Page of 1,000 through the proxy' $proxied 'mode=list1000 conns=32 threads=2' "${builds[@]}" ;;
  esac
  kill "${writers[@]}"
}

# The load is open loop. A rate counts if 99% of it and of the writes was answered, and nothing failed or went to Quarry.
number() {
  local rate result best=0 options=(mode=mix conns=1024 threads=4 ramp=400)
  (measure this $proxied "${options[@]}" secs="$WARM" >/dev/null)
  for rate in $RATES; do
    start_writes this 20000 $((STEP + 5))
    result=$(measure this $proxied "${options[@]}" rate="$rate" warm=2 secs="$STEP")
    wait "$writer"
    echo "$rate offered: $result" >&2
    cat "$work/this-writes.log" >&2
    [[ $result =~ \ ([0-9]+)/s.*\ p99=([0-9]+)\.([0-9]).*\ 5xx=0\ broken=0\  && $result != *TO-QUARRY* ]] || break
    ((BASH_REMATCH[1] * 100 >= rate * 99 && BASH_REMATCH[2] * 10 + BASH_REMATCH[3] <= 100)) || break
    [[ $(<"$work/this-writes.log") =~ \ ([0-9]+)/s ]] || break
    ((BASH_REMATCH[1] * WRITES_A_REQUEST * 100 >= 20000 * 99)) || break
    best=$rate
  done
  echo "Reads a second behind the proxy within a p99 of 10 ms: $best"
}

# Sums a counter over the listeners.
fleet_total() {
  local port
  for port in "${listener_ports[@]}"; do
    curl -sf --noproxy '*' --cacert "$work/this/admin/ca.pem" --resolve "s3.test:$((port + 1)):127.0.0.1" "https://s3.test:$((port + 1))/metrics" \
      -H "Authorization: Bearer $(sed -n 's/^QUARRY_META_TOKEN=//p' "$work/this/admin/keys.env")"
  done | awk -v name="^quarry_meta_$1" '$1 ~ name { sum += $2 } END { printf "%d\n", sum }'
}

# Keys are read uniformly, which is harder on a cache than any real traffic. No writes run, since merges read pages too.
ranges() {
  local number port lua pages reads result options=(mode=mix conns=1024 threads=4 ramp=400 rate="$FLEET_RATE" label=fleet)
  for number in $(seq 2 "$FLEET"); do
    start_listener this "$BUILD/quarry-meta" "$number"
    port=${listener_ports[-1]}
    sed -i "/server listener-1 /a\\    server listener-$number 127.0.0.1:$((port + 2)) port $((port + 1))" "$work/this/site.cfg"
  done
  for port in "${listener_ports[@]}"; do await this $((port + 1)); done
  echo "$KEYS keys: a listener has $listener_memory for a store of $(du -sh --exclude=log "$work/this/listener-$FLEET" | cut -f1)"
  for lua in '' "$BUILD/deploy/haproxy/ranges.lua" '' "$BUILD/deploy/haproxy/ranges.lua"; do
    kill "${proxy[this]}"
    wait "${proxy[this]}" || true
    start this-proxy "$PROXY_CORES" env S3_DOMAIN=s3.test PROXY_NAME="$work/this/proxy" ${lua:+"PROXY_RANGES=$lua"} \
      haproxy -db -f "$BUILD/deploy/haproxy/haproxy.cfg" -f "$work/this/site.cfg"
    proxy[this]=$!
    (measure this $proxied "${options[@]}" secs="$WARM" >/dev/null)
    pages=$(fleet_total pages_read_total) reads=$(fleet_total reads_total)
    result=$(measure this $proxied "${options[@]}" warm=0 secs="$STEP")
    echo "$result" >&2
    [[ $result =~ \ proxy=([0-9.]+) ]]
    printf 'Routing %s: %.3f pages for a read, and %s us in the proxy\n' "$([[ $lua ]] && echo on || echo off)" \
      "$(awk "BEGIN { print ($(fleet_total pages_read_total) - $pages) / ($(fleet_total reads_total) - $reads) }")" "${BASH_REMATCH[1]}"
  done
}

read -ra parts <<<"${*:-direct head list page number}"
for part in "${parts[@]}"; do
  [[ $part =~ ^(direct|head|list|page|number)$ || $* == ranges ]] || { echo "give direct, head, list, page or number, or only ranges" >&2; exit 2; }
done
if [[ $* == ranges ]]; then
  # A listener's pool of pages takes 10,600 MiB of 16 GiB.
  listener_flags='-Xmx512m -Xms512m -Dquarry.storeDivisor=32' listener_memory=$((KEYS * 10600 / 2000000000))MiB LISTENER_CORES=$FLEET_CORES
fi
prepare
builds=()
for folder in ${EARLIER:-}; do
  builds+=("earlier-${#builds[@]}")
  start_build "${builds[-1]}" "$folder" $((PORT + 100 * ${#builds[@]}))
done
builds+=(this)
start_build this "$BUILD" "$PORT"
for part in "${parts[@]}"; do
  if [[ $part =~ number|ranges ]]; then "$part"; else cpu "$part"; fi
done
