#!/bin/bash
# usage, as root: [RTT_US=7000] [CORES=3] [RACKS=2] [REPLICAS=5] fleet.sh QUORATE [FLAG of quorate-bench fleet...]
# A rack of 100 hosts, and three replicas behind a delay, on 32 cores. $TOOLS has quorate-bench and delayswitch.
# Two racks have 30 hosts each, which reach their rack proxy through the delay too. More would saturate delayswitch.
set -u
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --net --mount "$0" "$@"
program=$(realpath "$1"); shift
bench=$TOOLS/quorate-bench; work=/run/netns/work; pids=(); rack_count=${RACKS:-1}; replica_count=${REPLICAS:-3}; machine_count=$((replica_count+rack_count))
trap 'kill "${pids[@]}" 2>/dev/null; wait' EXIT
enter_machine() { echo nsenter --net=/run/netns/m$1; }
count_sent_bytes() { for index in $(seq $replica_count); do $(enter_machine $index) grep tun /proc/net/dev; done | awk -v now=$EPOCHREALTIME '{sum+=$10} END {printf "%.0f %s ", sum, now}'; }
ip link set lo up; mkdir -p /run/netns; mount -t tmpfs none /run/netns; mkdir $work; touch $work/progress0
GOMAXPROCS=12 taskset -c 0-3 $TOOLS/delayswitch $machine_count $((${RTT_US:-7000}/2))us & pids+=($!)
until ip link show tun$machine_count >/dev/null 2>&1; do sleep 0.05; done
for index in $(seq $machine_count); do
  ip netns add m$index; ip link set tun$index netns m$index
  $(enter_machine $index) sh -c "ip link set lo up; ip addr add 10.9.0.$index/24 dev tun$index; ip link set tun$index mtu 60000 txqueuelen 2000 up"
done
$program tls --output-dir $work/ca --replica n1=127.0.0.1 --client root >/dev/null
for index in $(seq 0 $((replica_count-1))); do
  core=$((index < 3 ? 4+2*index : 12+2*index))
  taskset -c $core,$((core+1)) $(enter_machine $((index+1))) $bench replica --program $program --ca-dir $work/ca --machines $(seq -s, -f 10.9.0.%g $replica_count) \
    --index $index --port 12379 --data-dir $work --log $work/$index.log & pids+=($!)
done
[ $rack_count = 1 ] || set -- --scale 0.02 --machines $(seq -s, -f 10.9.0.%g $((replica_count+1)) $machine_count) --process-count 2 --start-barrier start --merge "$@"
for index in $(seq $((rack_count-1)) -1 0); do
  taskset -c 10-13 $(enter_machine $((replica_count+1+index))) $bench fleet --topology aggregated --scale 0.0333 --data-scale 0.01 --rate 10 --proxies $rack_count --process-index $index \
    --rack-proxy "$program --cores ${CORES:-3}" --proxy-cores 14-16 --warmup 1s --duration 3s --program $program --ca-dir $work/ca \
    --endpoints $(seq -s, -f 10.9.0.%g:12379 $replica_count) --shards 3 "$@" >$work/summary$index 2>$work/progress$index & pids+=($!)
done
until grep -q req/s $work/progress0 || ! kill -0 $! 2>/dev/null; do sleep 0.05; done
{ count_sent_bytes; sleep 2.5; count_sent_bytes; } | awk '{printf "replicas sent %.0f bytes/s\n", ($3-$1)/($4-$2)}'
wait $! || tail -n 3 $work/progress0
cat $work/summary0
