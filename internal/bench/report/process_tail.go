package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// ProcessSummary is what one generator process measured. On several machines, it shows which of them sets the tail.
type ProcessSummary struct {
	Index      int                `json:"index"`
	P50        map[string]float64 `json:"p50_ms"`
	P99        map[string]float64 `json:"p99_ms"`
	StealCores float64            `json:"steal_cores"`
	LeasesLost int64              `json:"leases_lost,omitempty"`
	// BadSeconds counts the seconds of the endurance workload that are bad by this process's requests alone.
	BadSeconds int `json:"bad_seconds,omitempty"`
}

// listProcesses returns the summary of each process in r, which can be a merged result.
func (r *Result) listProcesses() []ProcessSummary {
	if len(r.Processes) > 0 {
		return r.Processes
	}
	process := ProcessSummary{Index: r.ProcessIndex, P50: map[string]float64{}, P99: map[string]float64{}}
	if r.DurationSeconds > 0 {
		process.StealCores = r.StealSeconds / r.DurationSeconds
	}
	process.LeasesLost = r.GetCount(LeasesLost)
	if r.Endurance != nil {
		process.BadSeconds, _ = r.Endurance.countBadSeconds()
	}
	for name, distribution := range r.Latencies {
		process.P50[name] = distribution.P50
		process.P99[name] = distribution.P99
	}
	return []ProcessSummary{process}
}

// formatProcessTail writes the p99 of the median process, of the one at 90% and of the slowest.
func (r *Result) formatProcessTail(text *strings.Builder) {
	for _, kind := range []Latency{Read, Write, Watch, SendLag} {
		name := kind.String()
		processes := slices.DeleteFunc(slices.Clone(r.Processes), func(p ProcessSummary) bool { return p.P99[name] == 0 })
		if len(processes) < 2 {
			continue
		}
		slices.SortFunc(processes, func(a, b ProcessSummary) int { return cmp.Compare(a.P99[name], b.P99[name]) })
		lastIndex := len(processes) - 1
		slowest := processes[lastIndex]
		fmt.Fprintf(text, "  %s p99 by process: median %.1f, 90%% %.1f, slowest %.1f (process %d, steal %.2f cores)\n",
			name, processes[lastIndex/2].P99[name], processes[lastIndex*9/10].P99[name], slowest.P99[name], slowest.Index, slowest.StealCores)
	}
}
