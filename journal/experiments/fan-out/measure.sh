#!/bin/bash
# Usage: measure.sh move|link|cpu PROGRAM FIRST_CORE. It uses up to 12 cores and bin/quorate-bench. For link, run it as root under `unshare -n`.
scenario=$1 program=$2 core=$3
output_directory=$(mktemp -d)
chmod 755 "$output_directory"
trap 'rm -r "$output_directory"' EXIT
start_workload() {
  TMPDIR=$output_directory bin/quorate-bench run-local --system "quorate=$program" --proxies 1 --output-dir "$output_directory" "$@" \
    >"$output_directory/summary" 2>"$output_directory/progress" &
  until grep -qsE '^ *2(\.0)? ?s .*req/s' "$output_directory/progress" || ! kill -0 $!; do sleep 0.05; done
}
case $scenario in
move)
  # A proxy leaves the leader, so a transfer of the leadership to its upstream moves its feed.
  start_workload --replicas 3 --server-cores "$core-$((core + 5))" --client-cores "$((core + 6))-$((core + 8))" --proxy-cores "$((core + 9))-$((core + 11))" \
    --proxy-flags "--cores 3" --topology aggregated -- fleet --scale 0.33 --data-scale 0.01 --rate 0.3 --duration 8s
  endpoint=$(grep -h 'using upstream' "$output_directory"/*rack*.log | tail -n 1 | sed -E 's/.*endpoint=([^ ]+).*/\1/')
  name=$(grep -l "serving clients.*address=$endpoint" "$output_directory"/*.log | sed -E 's/.*(n[0-9])\.log/\1/')
  certificate=$(find "$output_directory" -name root-client.crt -print -quit)
  "$program" member move-leader "$name" --endpoints "$endpoint" --cacert "$(dirname "$certificate")/ca.crt" --cert "$certificate" --key "${certificate%.crt}.key" >/dev/null
  ;;
link)
  # The rack proxy's link has 1.5 times the required rate, and a tenth of that for six seconds.
  ip link set lo up
  start_workload --replicas 1 --server-cores "$core-$((core + 1))" --client-cores "$((core + 2))-$((core + 9))" --topology deployed -- broadcast --hosts 30 --direct-share 1 --duration 30s
  port=$(grep -h 'serving clients' "$output_directory"/*rack*.log | sed -E 's/.*address=[^ ]*:([0-9]+).*/\1/')
  tc qdisc add dev lo root handle 1: htb
  tc class add dev lo parent 1: classid 1:1 htb rate 15mbit burst 128k quantum 60000
  tc filter add dev lo parent 1: protocol ip u32 match ip sport "$port" 0xffff flowid 1:1
  sleep 6
  tc class change dev lo parent 1: classid 1:1 htb rate 150mbit burst 128k cburst 128k quantum 60000
  ;;
cpu)
  start_workload --replicas 1 --server-cores "$core-$((core + 1))" --client-cores "$((core + 2))-$((core + 6))" --proxy-cores "$((core + 7))-$((core + 8))" \
    --topology deployed -- broadcast --hosts 100 --direct-share 1 --duration 10s
  ;;
esac
wait
grep -E 'deliveries/s,|^  (watch|read) |host proxies|checks|steal' "$output_directory/summary" || tail -n 3 "$output_directory/progress"
grep -ho 'reason=.*' "$output_directory"/*rack*.log | paste -sd' '
echo "watch p99 by second: $(sed -nE 's/^ *[1-9][0-9]*s .* watch ([0-9]+).*/\1/p' "$output_directory/progress" | paste -sd' ')"
