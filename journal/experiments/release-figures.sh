#!/bin/bash
# Usage, as root on 32 cores and in the repository's root: release-figures.sh build | GROUP...
# Makes one run of each group of journal/release-0.5.md. `build` comes first, and PREVIOUS names release 0.4's quorate.
# The groups are fleet, previous-fleet, operations, proxies, rates, locks-direct, locks-deployed, recovery, large-recovery,
# failover, frozen-leader, successor, site-loss, herd, storm-one, storm-all and overload. failover needs nftables.
# Each step ends with its duration, and the mean number of cores that the hypervisor withheld.
set -u
experiments=journal/experiments
current=bin/quorate
export PYTHONUNBUFFERED=1

read_steal_ticks() { awk '/^cpu / { print $9 }' /proc/stat; }

# run_step TIMEOUT_SECONDS COMMAND...
run_step() {
	local start_seconds=$EPOCHREALTIME start_ticks output
	start_ticks=$(read_steal_ticks)
	output=$(timeout --kill-after 10 "$@" 2>&1) || output+=" exit $?"
	awk -v ticks=$(($(read_steal_ticks) - start_ticks)) -v start="$start_seconds" -v end="$EPOCHREALTIME" \
		'BEGIN { printf "[%.0fs st%.2f]\n", end - start, ticks / 100 / (end - start) }' | cat <(printf '%s ' "$output") -
}

run_local() { run_step 300 python3 $experiments/one-machine/measure.py "$RANDOM" "$@"; }

shorten_lock_lines() {
	sed -E 's/^(direct|deployed) //; s/ (--)?(ttl|join-timeout) 10m//; s/waiters /w/; s/grants\/s/g\/s/; s/handover /ho/g; s/ ms / /g
		s/entries\/grant/en/; s/events\/grant/ev/; s/bytes\/contender/B/; s/\/grant//g; s/steal: /st/; s/package/pkg/; s/ hold / /'
}

# Keeps each second's thousands of requests and its p99 of reads, and the totals.
shorten_storm_lines() {
	awk '/^[0-9]+ .*\|/ { printf "%s/%s ", $2, $6; next }
		/^second|^  (generator|servers)/ { next }
		{ gsub(/ +/, " "); gsub(/ [a-z_]+ 0,/, ""); printf "%s; ", $0 }
		END { print "" }'
}

# Prints the ms from the SIGKILL of `quorate lock` until its successor's command runs, through both proxy tiers.
measure_successor() {
	local port=${BASE_PORT:-23500} directory holder_pid kill_time
	directory=$(mktemp -d)
	local flags=(--endpoints "unix:$directory/socket")
	$current dev --base-port "$port" >/dev/null 2>&1 &
	$current proxy --listen "127.0.0.1:$((port + 90))" --endpoints "$(seq -s, -f 127.0.0.1:%g "$port" 10 $((port + 40)))" 2>/dev/null &
	$current proxy --listen "unix:$directory/socket" --endpoints "127.0.0.1:$((port + 90))" 2>/dev/null &
	sleep 3
	printf 'successor ms:'
	for _ in 1 2 3 4; do
		$current lock job --release-at-exit "${flags[@]}" -- sleep 20 >/dev/null 2>&1 &
		holder_pid=$!
		disown
		sleep 0.5
		$current lock job "${flags[@]}" -- date +%s%3N >"$directory/start" 2>/dev/null &
		sleep 0.5
		kill_time=$(date +%s%3N)
		kill -9 "$holder_pid"
		wait $!
		printf ' %d' $(($(<"$directory/start") - kill_time))
	done
	# shellcheck disable=SC2046 # There are several jobs.
	kill $(jobs -p)
	wait
	rm -r "$directory"
}

measure_recovery() {
	local directory
	directory=$(mktemp -d)
	run_step 400 python3 $experiments/recovery-time/measure.py --directory "$directory/data" "$@"
	rm -r "$directory"
}

for group; do
	case $group in
	build)
		make build bin/etcd bin/python && go -C $experiments/proxy-cpu build -o "$PWD/bin/" ./delayswitch &&
			go test -c -o bin/ ./test/fault ./test/overload || exit
		;;
	fleet) run_local fleetMinute new=$current ;;
	previous-fleet) run_local fleetMinute "old=$PREVIOUS" ;;
	operations)
		run_local smallDirect new=$current "old=$PREVIOUS" etcd=bin/etcd
		run_local smallRack,fleetLight new=$current "old=$PREVIOUS"
		run_local smallRackEtcd etcd=bin/etcd
		;;
	proxies)
		for program in $current "$PREVIOUS"; do
			echo "# $program"
			run_step 90 $experiments/proxy-speed.sh "$program" put-aggregated put-deployed large json
			run_step 40 $experiments/proxy-cpu/round-trips.sh "$program" rate-3
		done
		echo "# $current"
		run_step 40 $experiments/proxy-cpu/round-trips.sh $current deployed
		DURATION=60s run_step 120 $experiments/proxy-speed.sh $current fleet
		;;
	rates) run_local fleetRates new=$current ;;
	locks-direct | locks-deployed)
		DURATION=3s WARMUP=2s PROXY_FLAGS="--proxies 3 --proxy-cores 12-23 --client-cores 24-31" \
			run_step 400 $experiments/queued-locks.sh "${LOCK_GROUPS:-targets}" "${group#locks-}" | shorten_lock_lines
		;;
	recovery) measure_recovery --load "--scale 0.2 --rate 5 --read-factor 0.3" restart rebuild backup load rebuild ;;
	large-recovery) measure_recovery --data-scale 4 --flags "--memory-limit 20GiB" restart rebuild ;;
	failover)
		run_step 600 bin/fault.test -test.v -test.run '^$' -test.bench Failover/read-index -test.benchtime "${TRIAL_COUNT:-20}x" \
			-auth -scale 0.02 -serve-flags= | grep -oE '^BenchmarkFailover/read-index/[a-z-]+$|gaps: .*|[0-9.]+ leases-lost|^(--- )?FAIL.*|exit [0-9]+|\[[0-9]+s st.*' | paste -sd' '
		;;
	frozen-leader) run_step 90 bin/python/bin/python $experiments/frozen-leader/measure.py --rounds 1 ;;
	successor) run_step 60 "$0" measure-successor ;;
	measure-successor) measure_successor ;;
	site-loss) run_step 180 python3 $experiments/disaster_recovery.py --phases '' | grep -vE '^(base|log):.*MB$' ;;
	herd) run_local herdDirect,herdDeployed new=$current ;;
	storm-one | storm-all)
		echo "# $group"
		FAULT=${group#storm-} run_step 200 $experiments/reconnect-storm/storm.sh $current bin/quorate-bench "$(mktemp -d)" | shorten_storm_lines
		;;
	overload)
		(cd test/overload && run_step 150 ../../bin/overload.test -test.v -test.run '^TestBurst(AtRackProxy|AtReplicasBehindProxies|OfDirectClients)LosesNoLease$') |
			grep -oE '^(--- (PASS|FAIL|SKIP)|=== NAME).*|^ *burst .*|leases_lost [0-9]+,|\[[0-9]+s st.*' | tr -s ' '
		;;
	*)
		echo "group is $group, expected one that the head of $0 names" >&2
		exit 1
		;;
	esac
done
