#!/bin/bash
# Runs the measurements of docs/performance.md that belong to test suites. Needs root; only failover keeps it.
# Usage: measure_suites.sh TEST_BINARY_DIRECTORY watch|isolation|failover [FAULT]
# Build the binaries where the user nobody can read them: go test -c -o DIRECTORY/ ./test/{fault,watch,isolation}
set -eu
cd "$1"
run_unprivileged() { HOME=/tmp setpriv --reuid nobody --regid nogroup --clear-groups "$@"; }
case $2 in
watch)
	run_unprivileged taskset -c 16-31 ./watch.test -test.run '^$' -test.bench 'ResumeStreams|ProxyRestart' -test.benchtime 1x -replica-cores 0-2,3-5,6-8,9-11,12-14
	;;
isolation)
	run_unprivileged taskset -c 18-31 ./isolation.test -test.v -test.run ExpensiveRequests -keys 1000000 -duration 1s -memory-mib 4096
	;;
failover)
	./fault.test -test.v -test.run '^$' -test.bench "Failover/read-index/$3" -test.benchtime 20x -auth -scale 0.02 -serve-flags=
	;;
esac
