package report

import "fmt"

// The latency objective on loopback, in milliseconds.
var p99Limits = []struct {
	kind  Latency
	limit float64
}{{Read, 5}, {Write, 10}, {Watch, 50}}

const p999Limit, globalWatchP99Limit = 100, 500

// getAllowance returns the milliseconds that are added to each limit.
func (r *Result) getAllowance() float64 {
	// An idle echo's p99 is about 3.5 times its median. One stall can raise it tenfold.
	const idleEchoCount, maxEchoTailFactor = 3, 5
	echo := r.GetLatency(IdleEcho)
	return r.AllowanceMilliseconds + idleEchoCount*min(echo.P99, maxEchoTailFactor*echo.P50)
}

// findObjectiveMisses describes each way in which the run missed the objective.
func (r *Result) findObjectiveMisses() []string {
	misses := []string{}
	if !r.HasObjective {
		return misses
	}
	if r.Endurance != nil {
		return r.appendCountMisses(append(misses, r.Endurance.findMisses()...), LeasesLost, LocksLost)
	}
	for _, objective := range p99Limits {
		distribution := r.GetLatency(objective.kind)
		if distribution.Count == 0 {
			misses = append(misses, fmt.Sprintf("no %s samples", objective.kind))
		}
		if limit := objective.limit + r.getAllowance(); distribution.P99 > limit {
			misses = append(misses, fmt.Sprintf("%s p99 %.2f ms > %.4g ms", objective.kind, distribution.P99, limit))
		}
		if limit := p999Limit + r.getAllowance(); distribution.P999 > limit {
			misses = append(misses, fmt.Sprintf("%s p99.9 %.2f ms > %.4g ms", objective.kind, distribution.P999, limit))
		}
	}
	if p99 := r.GetLatency(GlobalWatch).P99; p99 > globalWatchP99Limit {
		misses = append(misses, fmt.Sprintf("%s p99 %.2f ms > %d ms", GlobalWatch, p99, globalWatchP99Limit))
	}
	return r.appendCountMisses(misses, Errors, Refusals, Timeouts, Dropped, WatchCutoffs, LeasesLost)
}

// appendCountMisses appends each of counters that is not zero, and the violations.
func (r *Result) appendCountMisses(misses []string, counters ...Counter) []string {
	for _, counter := range counters {
		if count := r.GetCount(counter); count > 0 {
			misses = append(misses, fmt.Sprintf("%s %d", counter, count))
		}
	}
	if count := r.GetViolationCount(); count > 0 {
		misses = append(misses, fmt.Sprintf("violations %d", count))
	}
	return misses
}
