#!/bin/bash
# Usage, as root on 32 cores: proxy-speed.sh QUORATE ROW...
# Runs rows of journal/proxy-speed.md, and prints one line for each. The row "delay" needs the programs of
# the module proxy-cpu in $TOOLS, which also has quorate-bench. The default is this repository's bin/.
directory=$(dirname "$(realpath "$0")")
export TOOLS=${TOOLS:-$directory/../../bin}
program=$1
shift

run_local() {
	# shellcheck disable=SC2086 # FLAGS has several.
	"$TOOLS/quorate-bench" run-local -q --system "q=$program" ${FLAGS:-} --topology "$@"
}

run_row() {
	case $1 in
	delay) RTT_US=2800 "$directory/proxy-cpu/fleet.sh" "$program" --rate 3 ;;
	put-aggregated) run_local aggregated -- put --value-size 16 --duration "${DURATION:-3s}" ;;
	put-deployed) run_local deployed -- put --value-size 16 --duration "${DURATION:-3s}" ;;
	large) run_local aggregated -- get --value-size 65536 --duration "${DURATION:-3s}" ;;
	json) run_local aggregated -- get --client json --duration "${DURATION:-3s}" ;;
	fleet) run_local deployed -- fleet --scale 0.1 --duration "${DURATION:-20s}" ;;
	locks)
		run_local deployed --replicas 3 --server-cores 0-11 -- \
			queued-locks --lock-client lean --locks 8000 --waiters 7 --hold 100ms --duration "${DURATION:-5s}"
		;;
	*) echo "quorate-bench: row is $1, expected delay, put-aggregated, put-deployed, large, json, fleet or locks" ;;
	esac
}

for row; do
	printf '%s: ' "$row"
	run_row "$row" 2>&1 | awk '
		/^[a-z].* requests\/s/ { match($0, /[0-9]+ requests\/s/); printf "%s; ", substr($0, RSTART, RLENGTH) }
		/^  (read|write|handover) / { printf "%s %.1f/%.1f/%.0f; ", $1, $3, $4, $5 }
		/^  (servers|rack pro|host pro)/ { match($0, /[0-9.]+ µs/); printf "%s %s; ", $1, substr($0, RSTART, RLENGTH) }
		/^[^|].*grants\/s/ { match($0, /grants\/s [0-9.]+/); printf "%s; ", substr($0, RSTART, RLENGTH) }
		/^  steal/ { printf "steal %s; ", $2 }
		/^  objective/ { printf "%s; ", $2 }
		/^  refusals [1-9]|FAILED|^quorate-bench/ { printf "%.80s; ", $0 }
		END { print "" }'
done
