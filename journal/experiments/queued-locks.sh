#!/bin/bash
# Usage: queued-locks.sh GROUP[,GROUP...] [TOPOLOGY...]
# Runs groups of journal/lock-benchmark.md with three replicas, a fresh cluster for each line, and prints one line per run.
# The groups with a target are handover, python, join, many, leases, semaphore, any, queue, counter and barrier.
# `targets` stands for all of them, and `primitives` for the last five. The others are many-clients, light-queue and cost.
# python runs only directly and without TLS, on the ports from BASE_PORT (2379), and needs `make bin/python`.
# SERVER_CORES (0-11) go to the replicas, and QUORATE (bin/quorate) is the server.
# PROXY_FLAGS, such as "--proxies 3 --proxy-cores 12-23 --client-cores 24-31", apply to the topologies with proxies.
set -u
groups=${1/targets/handover,python,join,many,leases,primitives}
groups=${groups/primitives/semaphore,any,queue,counter,barrier}
shift
topologies=${*:-direct aggregated deployed}

run_workload() {
	local proxy_flags=${PROXY_FLAGS:-}
	[ "$topology" = direct ] && proxy_flags=
	local label="$*"
	label=${label#queued-locks --lock-client }
	label=${label% --join-timeout*}
	echo -n "$topology ${label//--/}: "
	# shellcheck disable=SC2086
	bin/quorate-bench run-local -q --system "q=${QUORATE:-bin/quorate}" --replicas 3 \
		--server-cores "${SERVER_CORES:-0-11}" --topology "$topology" $proxy_flags -- \
		"$@" --duration "${DURATION:-5s}" --warmup "${WARMUP:-3s}" 2>&1 |
		grep -oE "($figures) [0-9.]+|$rates|not joined [0-9]+|FAILED.*|^quorate-bench.*|^  [0-9]+ x .{0,60}|$failures|steal: [0-9.]+" |
		paste -sd,
}

run_locks() {
	run_workload queued-locks --lock-client "$@"
}

run_python() {
	local port=${BASE_PORT:-2379}
	taskset -c "${SERVER_CORES:-0-11}" "${QUORATE:-bin/quorate}" dev --replicas 3 --base-port "$port" >/dev/null 2>&1 &
	local cluster_pid=$!
	echo -n "direct python waiters 10: "
	PYTHONPATH=python/src bin/python/bin/python python/benchmarks/lock_handover.py --duration 5 \
		--endpoints "127.0.0.1:$port,127.0.0.1:$((port + 10)),127.0.0.1:$((port + 20))"
	kill "$cluster_pid"
	wait "$cluster_pid"
}

failures='(refusals|timeouts|dropped|leases_lost) [1-9][0-9]*'
for topology in $topologies; do
	for group in ${groups//,/ }; do
		rates='^$^'
		case $group in
		handover)
			figures='grants/s|entries/grant|events/grant'
			for waiter_count in ${WAITER_COUNTS:-100 1000 10000}; do
				run_locks package --waiters "$waiter_count"
				run_locks mutex --waiters "$waiter_count" --join-timeout 10m
			done
			;;
		python)
			if [ "$topology" = direct ]; then
				run_python
			fi
			;;
		join)
			figures='grants/s|entries/grant|events/grant|join s|bytes/contender'
			run_locks package --waiters 30000
			run_locks package --waiters 60000
			run_locks lean --waiters 30000 --rejoin=false --ttl 10m
			;;
		many)
			figures='grants/s|handover p99 ms|µs/grant'
			run_locks lean --locks 8000 --waiters 7 --hold 100ms
			;;
		many-clients)
			figures='grants/s|handover p99 ms|µs/grant'
			for client in package service; do
				run_locks "$client" --locks 8000 --waiters 7 --hold 100ms
			done
			run_locks lean --locks 8000 --waiters 7 --hold 100ms --skew 0.99
			;;
		leases)
			figures=leases
			run_locks package --locks 8000 --waiters 0 --clients 200 --hold 1h
			;;
		semaphore)
			figures='grants/s|handover p99 ms'
			run_locks package --capacity 50 --waiters 1000 --hold 100ms
			;;
		any)
			figures='grants/s|handover p(50|99) ms'
			for waiter_count in 10 10000; do
				run_locks package --any --locks 8000 --waiters "$waiter_count" --hold 8s
			done
			;;
		queue)
			figures='grants/s|claim p(50|99) ms|µs/grant|requests/grant'
			run_workload work-queue --workers 60000 --jobs-per-second 50000
			run_workload work-queue --items 1000000
			;;
		light-queue)
			figures='grants/s|claim p(50|99) ms|µs/grant|requests/grant'
			run_workload work-queue --workers 60000 --jobs-per-second 25000
			run_workload work-queue --lock-client package --workers 10000 --jobs-per-second 5000
			;;
		counter)
			figures='^$^'
			rates='[0-9]+ requests/s'
			run_workload add
			run_workload put --value-size 16
			;;
		barrier)
			figures='barrier (p50|max) ms|µs/grant'
			run_workload barrier --participants 100000
			;;
		cost)
			# Each waiter has a lease. The long TTL keeps their renewals out of the cost of a grant.
			figures='grants/s|server µs/grant'
			for waiter_count in ${WAITER_COUNTS:-100 60000}; do
				run_locks lean --capacity 1000 --hold 100ms --waiters "$waiter_count" --ttl 10m
				run_locks lean --any --locks 8000 --hold 800ms --waiters "$waiter_count" --ttl 10m
				run_workload work-queue --jobs-per-second 10000 --workers "$waiter_count" --clients 100 --ttl 10m
			done
			;;
		*)
			echo "group is $group, expected one that the head of $0 names" >&2
			exit 1
			;;
		esac
	done
done
