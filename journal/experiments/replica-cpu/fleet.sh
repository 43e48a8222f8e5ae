#!/bin/bash
# fleet.sh PROGRAM WORKLOAD...: one direct run, printed in a few lines. BENCH names the generator and FLAGS adds
# flags of run-local. PROFILE=all, or a loop's name, samples CORES for 2 s of the measurement.
directory=$(dirname "$0")
program=$1
shift
output=$(mktemp -d)
"${BENCH:-bin/quorate-bench}" run-local --system "q=$program" --topology direct --output-dir "$output" $FLAGS -- "$@" >"$output/text" 2>&1 &
if [ -n "$PROFILE" ]; then
	until grep -q '^ *2s ' "$output/text" || ! kill -0 $! 2>/dev/null; do sleep 0.2; done
	perf record -o "$output/perf" -C "${CORES:-0-14}" -g -F 997 -- sleep 2 >/dev/null 2>&1
fi
wait
awk '/^ *[0-9]+s .*p99 ms: read/ { for (i = 1; i < NF; i++) if ($i == "read") seconds = seconds sprintf(" %.0f", $(i + 1)) }
	/^  (read|write|watch|send_lag|handover) / { printf "%s %.2f/%.1f ", $1, $3, $4 }
	/^  servers/ { printf "cores %s us %s ", $3, $7 }
	/^  steal/ { printf "steal %s ", $2 }
	/^  objective/ { printf "%s ", $2 }
	/rror:|iolations/ { print }
	END { print "|" seconds }' "$output/text"
if [ -n "$PROFILE" ]; then
	perf script -i "$output/perf" -F comm,ip,sym 2>/dev/null | python3 "$directory/summarize.py" 1994 ${PROFILE#all}
fi
grep -rh '^TRACE' "$output" | cut -c7- | head -n "${TRACE_LINES:-0}"
rm -r "$output"
