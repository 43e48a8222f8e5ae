#!/bin/bash
# usage, as root: idle.sh QUORATE
# The CPU time of two rack proxies and 200 host proxies that have no clients.
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --net --mount "$0" "$@"
program=$1; work=/mnt; pids=()
trap 'kill -9 "${pids[@]:1}"; kill ${pids[0]}; wait' EXIT
ip link set lo up; mount -t tmpfs none $work
$program dev --replicas 3 --data-dir $work/data --base-port 12379 >/dev/null & pids+=($!); sleep 1
for port in 13000 13001; do $program proxy --listen 127.0.0.1:$port --endpoints 127.0.0.1:12379 & pids+=($!); done; sleep 0.5
for index in $(seq 200); do $program proxy --listen unix:$work/$index --endpoints 127.0.0.1:13000,127.0.0.1:13001 & pids+=($!); done; sleep 3
sum_usage() { for pid; do echo /proc/$pid/task/*/schedstat; done | xargs cat | awk '{time+=$1; count+=$3} END {printf "%.0f %d ", time/1000, count}'; }
read_usage() { sum_usage ${pids[@]:1:2}; sum_usage ${pids[@]:3}; }
{ read_usage; sleep 2; read_usage; } | awk '{printf "per second: a rack proxy %d µs, a host proxy %d µs and %d wake-ups\n", ($5-$1)/4, ($7-$3)/400, ($8-$4)/400}'
