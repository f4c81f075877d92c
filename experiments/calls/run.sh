#!/bin/bash
# run.sh DRILL SCENARIO: plays one of this directory's timelines over speed-cold with ./rebound, on 32 cores, and prints its figures.
x=$(dirname "$0")
rm -rf out trace
play() { timeout 840 ./rebound sim "$1" "$scenario" --with "$x/$drill.yaml" --out out --trace trace "${@:2}" > log 2>&1; }
drill=$1 scenario=$2
case $drill in
targets) play bench --server-cpus 0-19 --until 'd1 16:47:50' ;;
lost-site) play bench --server-cpus 0-19 --until 'd1 16:46:10' ;;
one-after-another) play bench --server-cpus 0-19 --until 'd1 16:48:20' ;;
?-workers) play run --mode live --scale 0.25 --server-cpus 0-9 --worker-cpus={10-11,12-13,14-15} $([ "$drill" = 6-workers ] && echo --worker-cpus={16-17,18-19,20-21}) ;;
*) play run --mode live --server-cpus 0-19 ;;
esac
[ -f out/result.json ] || tail -5 log
"$x/events.py" out
"$x/memory.py" trace
