#!/bin/bash
# Runs the rows of journal/proxy-cpu.md with ./bin/quorate. First build this module into this repository's bin/.
directory=$(dirname $(realpath $0)); export TOOLS=$directory/../../../bin
run_row() {
  printf '%s: ' $1; shift
  $directory/fleet.sh bin/quorate "$@" 2>&1 | awk '/^replicas sent/ {bytes=$3} /^fleet/ {sub(/.* s, /, ""); printf "%.0f B; ", bytes/$1} /^  (read|lock) / {printf "%s %.1f/%.1f; ", $1, $3, $4}
    /^  (servers|rack pro|host pro)/ {match($0, /[0-9.]+ µs/); printf "%s %s; ", $1, substr($0, RSTART, RLENGTH)} /steal/ {printf "steal %s", $2} /refusals [1-9]|rror:/ {printf " %.80s", $0} END {print ""}'
}
run_row rate-10 --data-scale 0.04
run_row uniform --data-scale 0.04 --skew 0
run_row 4-KiB --data-scale 0.002 --record-size 4096 --rate 3
run_row write-heavy --read-factor 0.05
RTT_US=2400 CORES=1 RACKS=2 run_row deployed --topology deployed --rate 1 --shards 2 --proxy-cores 14-30
$directory/idle.sh bin/quorate 2>/dev/null
