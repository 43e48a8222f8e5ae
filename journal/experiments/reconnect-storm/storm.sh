#!/bin/bash
# Usage: storm.sh QUORATE QUORATE_BENCH OUTPUT_DIRECTORY
# Runs direct workers of `fleet` with a TTL of 10 s, kills one replica or all of them, and prints the delays.
# FAULT is "one" or "all". SERVER_CORES and CLIENT_CORES have one core list for each process.
# With SHARE, all replicas but the last run for only that part of the time after the fault.
set -u
program=$1
generator=$2
output_directory=$3
read -ra server_cores <<<"${SERVER_CORES:-0-2 3-5 6-8 9-11 12-14}"
read -ra client_cores <<<"${CLIENT_CORES:-15-18 19-22 23-26 27-31}"
base_port=${BASE_PORT:-23000}
ca=$output_directory/ca
rm -rf "$output_directory"
mkdir -p "$output_directory"
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$output_directory"/data*' EXIT
"$program" tls --output-dir "$ca" --replica n=127.0.0.1 --client root >/dev/null

seeds=
endpoints=
for index in "${!server_cores[@]}"; do
	seeds+=,n$index=127.0.0.1:$((base_port + 10 + index))
	endpoints+=,127.0.0.1:$((base_port + index))
done

start_replica() {
	taskset -c "${server_cores[$1]}" "$program" serve --name "n$1" --data-dir "$output_directory/data$1" --pprof \
		--listen-client "127.0.0.1:$((base_port + $1))" --listen-peer "127.0.0.1:$((base_port + 10 + $1))" \
		--cert-file "$ca/n-server.crt" --key-file "$ca/n-server.key" --trusted-ca-file "$ca/ca.crt" \
		--peer-cert-file "$ca/n-peer.crt" --peer-key-file "$ca/n-peer.key" --peer-trusted-ca-file "$ca/peer-ca.crt" \
		--cluster "${seeds#,}" >>"$output_directory/n$1.log" 2>&1 &
	replica_pids[$1]=$!
}

fetch_page() {
	curl -sf --cacert "$ca/ca.crt" --cert "$ca/root-client.crt" --key "$ca/root-client.key" \
		"https://127.0.0.1:$((base_port + $1))$2"
}

start_all_replicas() {
	for index in "${!server_cores[@]}"; do start_replica "$index"; done
}

start_all_replicas
until fetch_page 0 /readyz >/dev/null; do sleep 0.1; done
for index in "${!client_cores[@]}"; do
	# A rate below 1 multiplies the TTL and the renewal interval by its inverse.
	taskset -c "${client_cores[$index]}" "$generator" fleet --program "$program" --ca-dir "$ca" --topology direct \
		--endpoints "${endpoints#,}" --scale "${SCALE:-10}" --rate 0.1 --ttl 1s --read-factor "${READ_FACTOR:-0.1}" \
		--data-scale 0.01 --warmup 1s --duration "${DURATION:-20}s" --drain-timeout 5s --start-barrier storm \
		--process-count ${#client_cores[@]} --process-index "$index" --json "$output_directory/result$index.json" \
		${GENERATOR_FLAGS:-} ${PROFILE:+--cpu-profile "$output_directory/generator$index.pprof"} >"$output_directory/generator$index.log" 2>&1 &
	generator_pids[index]=$!
done
until grep -q '^ *2s ' "$output_directory/generator0.log"; do
	kill -0 "${generator_pids[0]}" || exit 1
	sleep 0.1
done

echo "setup: $SECONDS s"
if [[ ${FAULT:-one} == all ]]; then
	kill -9 "${replica_pids[@]}"
	wait "${replica_pids[@]}" 2>/dev/null
	kill_time=$(date +%s%3N)
	start_all_replicas
	until fetch_page 0 /readyz >/dev/null; do sleep 0.05; done
	echo "ready after $(($(date +%s%3N) - kill_time)) ms"
else
	kill -9 "${replica_pids[-1]}"
	wait "${replica_pids[-1]}" 2>/dev/null
fi
if [[ ${SHARE:-} ]]; then
	for pid in "${replica_pids[@]:0:${#replica_pids[@]}-1}"; do
		SEED=$pid python3 "$(dirname "$0")/pause.py" "$pid" "$SHARE" 0.015 "${DURATION:-20}" 0 &
	done
fi
if [[ ${PROFILE:-} ]]; then
	until fetch_page 0 "/debug/pprof/profile?seconds=$PROFILE" >"$output_directory/replica.pprof"; do sleep 0.1; done
fi
wait "${generator_pids[@]}"
python3 "$(dirname "$0")/summarize.py" "$output_directory"/result*.json
"$generator" merge "$output_directory"/result*.json | grep -E '^  (renewal|watch_resume|refusals|generator|servers|checks)'
