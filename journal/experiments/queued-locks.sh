#!/bin/bash
# Usage: queued-locks.sh handover|join|many|leases [TOPOLOGY...]
# Runs one group of journal/lock-benchmark.md with three replicas, a fresh cluster for each line, and prints one line
# per run. SERVER_CORES (0-11) go to the replicas, and QUORATE (bin/quorate) is the server.
set -u
group=$1
shift
topologies=${*:-direct aggregated deployed}

run_workload() {
	local topology=$1
	shift
	echo -n "$topology $*: "
	bin/quorate-bench run-local -q --system "q=${QUORATE:-bin/quorate}" --replicas 3 \
		--server-cores "${SERVER_CORES:-0-11}" --topology "$topology" -- \
		queued-locks --duration "${DURATION:-5s}" --lock-client "$@" 2>&1 |
		grep -oE "($figures) [0-9.]+|not joined [0-9]+|FAILED.*|^quorate-bench.*|^  [0-9]+ x .{0,60}" | paste -sd,
}

for topology in $topologies; do
	case $group in
	handover)
		figures='grants/s|entries/grant|events/grant'
		for waiter_count in ${WAITER_COUNTS:-100 1000 10000}; do
			run_workload "$topology" package --waiters "$waiter_count"
			run_workload "$topology" mutex --waiters "$waiter_count" --join-timeout 10m
		done
		;;
	join)
		figures='grants/s|entries/grant|events/grant|join s|bytes/contender'
		run_workload "$topology" package --waiters 30000
		run_workload "$topology" package --waiters 60000
		run_workload "$topology" lean --waiters 30000 --rejoin=false --ttl 10m
		;;
	many)
		figures='grants/s|handover p99 ms|µs/grant'
		for client in lean package service; do
			run_workload "$topology" "$client" --locks 8000 --waiters 7 --hold 100ms
		done
		run_workload "$topology" lean --locks 8000 --waiters 7 --hold 100ms --skew 0.99
		;;
	leases)
		figures=leases
		run_workload "$topology" package --locks 8000 --waiters 0 --clients 200 --hold 1h
		;;
	*)
		echo "group is $group, expected handover, join, many or leases" >&2
		exit 1
		;;
	esac
done
