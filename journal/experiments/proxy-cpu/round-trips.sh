#!/bin/bash
# Usage, as root on 32 cores: round-trips.sh QUORATE ROW...
# Runs rows of journal/speculative-reads.md behind a round trip of 2.8 ms. First build this module into this repository's bin/.
directory=$(dirname "$(realpath "$0")")
export TOOLS=${TOOLS:-$directory/../../../bin} RTT_US=2800
program=$1
shift

run_row() {
	case $1 in
	rate-3) "$directory/fleet.sh" "$program" --rate 3 ;;
	five) REPLICAS=5 "$directory/fleet.sh" "$program" --rate 3 --warmup 2s ;;
	rate-10) REPLICAS=5 "$directory/fleet.sh" "$program" --rate 10 --warmup 2s ;;
	deployed) CORES=1 RACKS=2 "$directory/fleet.sh" "$program" --topology deployed --rate 1 --shards 2 --proxy-cores 14-30 --warmup 2s ;;
	*) echo "quorate-bench: row is $1, expected rate-3, five, rate-10 or deployed" ;;
	esac
}

for row; do
	printf '%s: ' "$row"
	run_row "$row" 2>&1 | awk '
		/^  (read|write) +[0-9]/ { printf "%s %.1f/%.1f; ", $1, $3, $4 }
		/^  servers/ { printf "busiest %s ", $6 }
		/^  (servers|rack pro)/ { match($0, /[0-9.]+ µs/); printf "%s %s; ", $1, substr($0, RSTART, RLENGTH) }
		/^  steal/ { printf "steal %s; ", $2 }
		/^  refusals [1-9]|FAILED|^quorate-bench|^  checks: [^n]/ { printf "%.80s; ", $0 }
		END { print "" }'
done
