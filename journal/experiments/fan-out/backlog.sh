#!/bin/bash
# Usage, as root: [HOSTS=20] [SPINNERS=1] [RATE=50mbit] backlog.sh machine|workers|hosts|rack|link|none PROGRAM FIRST_CORE
# Runs `broadcast` from two generators, each with its own proxies, on five cores. The scenario names what the second one is short of:
# CPU time for all its processes, for one tier, or the link from its rack proxy. A twentieth of the puts pass through proxies.
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --net "$0" "$@"
scenario=$1 program=$2 core=$3 bench=${BENCH:-bin/quorate-bench}
directory=$(mktemp -d)
chmod 755 "$directory"
pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -r "$directory"' EXIT
ip link set lo up
"$program" tls --output-dir "$directory/ca" --replica n1=127.0.0.1 --client root >/dev/null
taskset -c "$core" "$bench" replica --program "$program" --ca-dir "$directory/ca" --machines 127.0.0.1 --index 0 --port 23379 \
  --data-dir "$directory" --log "$directory/replica.log" &
pids+=($!)
generator_pids=()
for index in 0 1; do
  taskset -c "$((core + 1 + 2 * index)),$((core + 2 + 2 * index))" "$bench" broadcast --topology deployed --program "$program" --ca-dir "$directory/ca" \
    --endpoints 127.0.0.1:23379 --hosts $((2 * ${HOSTS:-20})) --proxies 2 --direct-share 0.95 --shards 1 --duration 10s --drain-timeout 15s \
    --process-count 2 --process-index $index --start-barrier start --output-prefix "$directory/$index-" \
    >"$directory/summary$index" 2>"$directory/progress$index" &
  generator_pids+=($!)
done
until grep -qs req/s "$directory/progress1" || ! kill -0 $!; do sleep 0.05; done
grep -qs req/s "$directory/progress1" || { cat "$directory/progress1"; exit 1; }
port=$(grep -h 'serving clients' "$directory"/1-*rack*.log | sed -E 's/.*address=[^ ]*:([0-9]+).*/\1/')
rack_pid=$(ss -Hltnp "sport = $port" | sed -E 's/.*pid=([0-9]+).*/\1/')
host_pids=$(ss -Htnp "dport = $port" | sed -nE 's/.*pid=([0-9]+).*/\1/p' | sort -u | grep -vx "${generator_pids[1]}")
set_cores() { for pid in "${@:2}"; do taskset -apc "$1" "$pid" >/dev/null; done; }
spinner_pids=()
# starve_processes gives its arguments one core, which they share with spinners.
starve_processes() {
  set_cores $((core + 3)) "${generator_pids[1]}" $rack_pid $host_pids
  set_cores $((core + 4)) "$@"
  for _ in $(seq "${SPINNERS:-1}"); do
    taskset -c $((core + 4)) nice -n "${NICE:-0}" sh -c 'while :; do :; done' &
    spinner_pids+=($!) pids+=($!)
  done
}
case $scenario in
machine) starve_processes "${generator_pids[1]}" $rack_pid $host_pids ;;
workers) NICE=-5 starve_processes "${generator_pids[1]}" ;;
hosts) NICE=-17 starve_processes $host_pids ;;
rack) NICE=-13 starve_processes $rack_pid ;;
link)
  ip link set lo mtu 1500 gso_max_size 1500
  tc qdisc add dev lo root handle 1: htb
  tc class add dev lo parent 1: classid 1:1 htb rate "${RATE:-50mbit}" burst 128k quantum 60000
  tc qdisc add dev lo parent 1:1 pfifo limit 200
  tc filter add dev lo parent 1: protocol ip u32 match ip sport "$port" 0xffff flowid 1:1
  ;;
esac
sleep 11
tc qdisc del dev lo root 2>/dev/null
kill "${spinner_pids[@]}" 2>/dev/null
wait "${generator_pids[@]}"
for index in 0 1; do
  awk -v name="$scenario, generator $index" 'BEGIN { printf "%s: ", name }
    /deliveries\/s,/ { match($0, /[0-9]+ deliveries/); printf "%s; ", substr($0, RSTART, RLENGTH) }
    /^  (watch|write|send_lag) / { printf "%s %.0f/%.0f/%.0f; ", $1, $3, $4, $5 }
    /^  refusals/ { printf "%s %s %s %s %s %s ", $1, $2, $3, $4, $5, $6 }
    /^  (rack|host) pro/ { printf "%s %s; ", $1, $4 }
    /^  checks/ { printf "%s", $0 }
    END { print "" }' "$directory/summary$index"
  grep -q deliveries "$directory/summary$index" || tail -n 3 "$directory/progress$index"
done
