#!/bin/bash
# Usage: starve.sh QUORATE QUORATE_BENCH OUTPUT_DIRECTORY
# Runs the load of `endurance` through two rack proxies, and takes CPU time from STARVED_COUNT of them.
# CORES has the cores of the replica, the generator and each proxy. A starved proxy runs for SHARE of the time,
# between pauses of PAUSE seconds on average, as on a machine whose cores the hypervisor withholds.
# The second proxy's first pause lasts FIRST_PAUSE seconds, which makes its hosts move.
# With KILLS_PROXY=1 and STARVED_COUNT=1 it is killed instead.
set -u
program=$1
generator=$2
output_directory=$3
read -ra cores <<<"${CORES:-0 1 2 3}"
base_port=${BASE_PORT:-23000}
ca=$output_directory/ca
rm -rf "$output_directory"
mkdir -p "$output_directory"
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$output_directory"/data' EXIT
"$program" tls --output-dir "$ca" --replica n=127.0.0.1 --client root >/dev/null

fetch_page() {
	curl -sf --cacert "$ca/ca.crt" --cert "$ca/root-client.crt" --key "$ca/root-client.key" "https://$1"
}

taskset -c "${cores[0]}" "$program" serve --name n --data-dir "$output_directory/data" --pprof \
	--listen-client "127.0.0.1:$base_port" --listen-peer "127.0.0.1:$((base_port + 1))" \
	--cert-file "$ca/n-server.crt" --key-file "$ca/n-server.key" --trusted-ca-file "$ca/ca.crt" \
	--peer-cert-file "$ca/n-peer.crt" --peer-key-file "$ca/n-peer.key" --peer-trusted-ca-file "$ca/peer-ca.crt" \
	>"$output_directory/replica.log" 2>&1 &
until fetch_page "127.0.0.1:$base_port/readyz" >/dev/null; do sleep 0.1; done

# The run is interrupted before its first fault, and so reports that they failed.
taskset -c "${cores[1]}" "$generator" endurance --program "$program" --rack-proxy "$program --pprof" --ca-dir "$ca" \
	--endpoints "127.0.0.1:$base_port" --scale "${SCALE:-0.02}" --proxies 2 --proxy-cores "${cores[2]},${cores[3]}" \
	--warmup 1s --duration 30m --drain-timeout 3s --fault-command true --run-as root ${GENERATOR_FLAGS:-} \
	--output-prefix "$output_directory/" --json "$output_directory/result.json" >"$output_directory/generator.log" 2>&1 &
generator_pid=$!
until grep -q '^ *2s ' "$output_directory/generator.log"; do
	kill -0 "$generator_pid" || exit 1
	sleep 0.1
done

mapfile -t proxy_pids < <(pgrep -P "$generator_pid")
pauser_pids=()
for index in 0 1; do
	taskset -a -p -c "${cores[2 + index]}" "${proxy_pids[index]}" >/dev/null
	((index < ${STARVED_COUNT:-2})) || continue
	python3 "$(dirname "$0")/pause.py" "${proxy_pids[index]}" "${SHARE:-0.1}" "${PAUSE:-0.2}" "${DURATION:-30}" \
		"$((index == 0 ? 0 : ${FIRST_PAUSE:-3}))" &
	pauser_pids+=($!)
done
if [[ ${KILLS_PROXY:-} ]]; then
	kill -9 "${proxy_pids[1]}"
fi
if [[ ${PROFILE:-} ]]; then
	address=$(grep -o -m1 'address=[0-9.:]*' "$output_directory/rack0.log")
	fetch_page "${address#*=}/debug/pprof/profile?seconds=$PROFILE" >"$output_directory/proxy.pprof" &
fi
wait "${pauser_pids[@]}"
sleep 3
kill -INT "$generator_pid"
wait "$generator_pid"
python3 "$(dirname "$0")/summarize.py" "$output_directory/result.json"
grep -E '^  (renewal|watch_resume|refusals|generator|servers|checks)' "$output_directory/generator.log"
