"""Usage: summarize.py RESULT_FILE... Prints each second of storm.sh, with the highest p99 of all processes."""

import json
import sys
from collections import defaultdict

intervals_by_second: dict[int, list[dict]] = defaultdict(list)
for path in sys.argv[1:]:
    with open(path) as result_file:
        for interval in json.load(result_file)["timeline"]:
            intervals_by_second[round(interval["end_seconds"])].append(interval)

print("second requests/1000 reconnects failures | p99 ms: read renewal watch watch_resume")
for second, intervals in sorted(intervals_by_second.items()):
    request_count, reconnect_count, failure_count = (
        sum(interval["counters"].get(name, 0) for interval in intervals for name in names)
        for names in (["requests"], ["reconnects"], ["errors", "refusals", "dropped", "leases_lost"])
    )
    latencies = (
        round(max(interval["p99_ms"].get(name, 0) for interval in intervals))
        for name in ("read", "renewal", "watch", "watch_resume")
    )
    print(second, request_count // 1000, reconnect_count, failure_count, "|", *latencies)
