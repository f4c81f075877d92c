#!/bin/bash
# machine.sh VERB ...: one machine's share of a live run in parts. README.md gives the order.
set -euo pipefail
: "${KIT:?the folder with rebound, the scenario and init/}" "${STATE:?a folder for data}" "${LOGS:?a folder for logs}"
rebound=$KIT/rebound scenario=("$KIT/${SCENARIO:-whole-event.yaml}" --scale "${SCALE:-1}") admin=$KIT/init/admin.json
mkdir -p "$STATE" "$LOGS"
ulimit -n "$(ulimit -Hn)"

start() { # ROLE NAME FLAG...
  setsid "$rebound" "$1" --dir "$STATE/$2" "${@:3}" >>"$LOGS/$2.log" 2>&1 </dev/null &
  echo $! >"$STATE/$2.pid"
}
join() { # ROLE NAME ADDRESS FLAG...
  [ -d "$STATE/$2" ] && return
  "$rebound" cluster add "$2" "--$1" --address "$3" --profile "$admin" --out "$STATE/$2.invitation" >/dev/null
  "$rebound" join "$STATE/$2.invitation" --dir "$STATE/$2" --listen 0.0.0.0 "${@:4}" >/dev/null
}

case $1 in
server) # NAME
  [ -d "$STATE/$2" ] || cp -a "$KIT/init/$2" "$STATE/$2"
  start server "$2" --trace "$STATE/trace/$2" ;;
worker) # NAME ADDRESS SITE
  join worker "$2" "$3" --site "$4"
  start worker "$2" --trace "$STATE/trace/$2" ;;
gateways) # NAME HOST COUNT. An operator of this machine's own keeps its parts out of the others' queues.
  "$rebound" operator add "$2" --role admin --profile "$admin" --out "$STATE/profile.json" >/dev/null
  for ((i = 0; i < $4; i++)); do
    port=$((${PORT:-8000} + 4 * i)) trace=()
    ((i > 0)) || trace=(--trace "$STATE/trace/$2")
    join gateway "$2-$i" "$3:$port"
    start gateway "$2-$i" "${trace[@]}"
    echo "127.0.0.1:$((port + 3))" >>"$STATE/gateways"
  done ;;
load) # I/N
  "$rebound" sim load "${scenario[@]}" --profile "$STATE/profile.json" --part "$2" ;;
parts) # FIRST LAST N FLAG... Each connects its devices, and then waits to be given the time of the start.
  for ((i = $2; i <= $3; i++)); do
    { until [ -s "$STATE/start" ]; do sleep 0.2; done; cat "$STATE/start"; } |
      GOMAXPROCS=2 setsid "$rebound" sim run "${scenario[@]}" --mode live --out "$STATE/out" --part "$i/$4" --start-at - \
        --profile "$STATE/profile.json" --gateways "$(paste -sd, "$STATE/gateways")" "${@:5}" >"$LOGS/part$i.log" 2>&1 &
    echo $! >"$STATE/part$i.pid"
  done </dev/null >/dev/null 2>&1 ;;
begin) # TIME
  echo "$2" >"$STATE/start" ;;
esac
