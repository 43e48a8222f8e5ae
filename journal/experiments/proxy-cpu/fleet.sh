#!/bin/bash
# usage, as root: [RTT_US=7000] [CORES=3] fleet.sh QUORATE [FLAG of quorate-bench fleet...]
# One rack of the fleet, and three replicas behind a delay, on 32 cores. $TOOLS has quorate-bench and delayswitch.
set -u
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --net --mount "$0" "$@"
program=$(realpath "$1"); shift
bench=$TOOLS/quorate-bench; work=/run/netns/work; pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait' EXIT
enter_machine() { echo nsenter --net=/run/netns/m$1; }
ip link set lo up; mkdir -p /run/netns; mount -t tmpfs none /run/netns; mkdir $work
GOMAXPROCS=12 taskset -c 0-3 $TOOLS/delayswitch 4 $((${RTT_US:-7000}/2))us & pids+=($!)
until ip link show tun4 >/dev/null 2>&1; do sleep 0.05; done
for index in 1 2 3 4; do
  ip netns add m$index; ip link set tun$index netns m$index
  $(enter_machine $index) sh -c "ip link set lo up; ip addr add 10.9.0.$index/24 dev tun$index; ip link set tun$index mtu 60000 txqueuelen 2000 up"
done
$program tls --output-dir $work/ca --replica n1=127.0.0.1 --client root >/dev/null
for index in 0 1 2; do
  taskset -c $((4+2*index)),$((5+2*index)) $(enter_machine $((index+1))) $bench replica --program $program --ca-dir $work/ca --machines $(seq -s, -f 10.9.0.%g 3) \
    --index $index --port 12379 --data-dir $work --log $work/$index.log & pids+=($!)
done
taskset -c 10-13 $(enter_machine 4) $bench fleet -q --topology aggregated --scale 0.0333 --data-scale 0.01 --rate 10 --proxies 1 --rack-proxy "$program --cores ${CORES:-3}" \
  --proxy-cores 14-16 --warmup 1s --duration 3s --program $program --ca-dir $work/ca --endpoints $(seq -s, -f 10.9.0.%g:12379 3) --shards 3 "$@"
