package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// FormatProgress returns the progress line of an interval that lasted lengthSeconds.
func (i *Interval) FormatProgress(lengthSeconds float64, outstandingCount int, violationCount int64) string {
	var line strings.Builder
	fmt.Fprintf(&line, "%5.0fs %8.0f req/s", i.EndSeconds, float64(i.Counters[Requests.String()])/lengthSeconds)
	for _, counter := range []Counter{Deliveries, Acquisitions, Offered, BulkBytes} {
		if count := i.Counters[counter.String()]; count > 0 {
			fmt.Fprintf(&line, " %8.0f %s/s", float64(count)/lengthSeconds, counter)
		}
	}
	line.WriteString(" | p99 ms:")
	for _, kind := range []Latency{Read, Write, Lock, Handover, Claim, Barrier, BulkWrite, Watch, SendLag} {
		if p99, hasSamples := i.P99[kind.String()]; hasSamples {
			fmt.Fprintf(&line, " %s %.2f", kind, p99)
		}
	}
	fmt.Fprintf(&line, " | outstanding %d", outstandingCount)
	for _, name := range counterNames[Refusals:] {
		if count := i.Counters[name]; count > 0 {
			fmt.Fprintf(&line, " %s %d", name, count)
		}
	}
	if violationCount > 0 {
		fmt.Fprintf(&line, " VIOLATIONS %d", violationCount)
	}
	return line.String()
}

// FormatSummary returns the result as text.
func (r *Result) FormatSummary() string {
	var text strings.Builder
	text.WriteString(r.Workload)
	if r.Topology != "" {
		fmt.Fprintf(&text, " (%s)", r.Topology)
	}
	fmt.Fprintf(&text, ": %.1f s, %.0f requests/s", r.DurationSeconds, r.RequestsPerSecond)
	for _, name := range counterNames[Deliveries:Refusals] {
		if count := r.Counters[name]; count > 0 {
			fmt.Fprintf(&text, ", %.0f %s/s", float64(count)/r.DurationSeconds, name)
		}
	}
	fmt.Fprintf(&text, "\n  %-13s %12s %9s %9s %9s %9s\n", "latency (ms)", "count", "p50", "p99", "p99.9", "max")
	for _, name := range latencyNames {
		if d := r.Latencies[name]; d != nil {
			fmt.Fprintf(&text, "  %-13s %12d %9.3f %9.3f %9.3f %9.3f\n", name, d.Count, d.P50, d.P99, d.P999, d.Max)
		}
	}
	text.WriteString(" ")
	for _, name := range counterNames[Refusals:] {
		fmt.Fprintf(&text, " %s %d,", name, r.Counters[name])
	}
	fmt.Fprintf(&text, " longest write gap %.0f ms\n", r.WriteGapMilliseconds)
	r.formatProcessTail(&text)
	if r.Burst != nil {
		r.SummarizeBurst().formatLines(&text)
	}
	if r.Endurance != nil {
		r.Endurance.formatLines(&text)
	}
	if r.Locks != nil {
		r.formatLockCosts(&text)
	}
	r.formatUsage(&text, "generator", r.Generators)
	r.formatUsage(&text, "servers", r.Servers)
	for _, usage := range r.Servers {
		if usage.SentBytes > 0 {
			fmt.Fprintf(&text, "    %s: %.2f cores, sent %.1f MB/s\n", usage.ID, usage.CPUSeconds/r.DurationSeconds, usage.SentBytes/r.DurationSeconds/1e6)
		}
	}
	r.formatUsage(&text, "rack proxies", r.Proxies)
	r.formatUsage(&text, "host proxies", r.HostProxies)
	if r.StealSeconds > 0 {
		fmt.Fprintf(&text, "  steal: %.2f cores were withheld by the hypervisor\n", r.StealSeconds/r.DurationSeconds)
	}
	for _, errorText := range slices.Sorted(maps.Keys(r.ErrorCounts)) {
		fmt.Fprintf(&text, "  %d x %s\n", r.ErrorCounts[errorText], errorText)
	}
	for _, description := range r.LeaseLosses {
		fmt.Fprintf(&text, "  %s\n", description)
	}
	if len(r.Violations) == 0 {
		text.WriteString("  checks: no violation\n")
	} else {
		fmt.Fprintf(&text, "  checks: FAILED %v\n    %s\n", r.Violations, strings.Join(r.Examples, "\n    "))
	}
	if len(r.ObjectiveMisses) > 0 {
		fmt.Fprintf(&text, "  objective: MISSED (%s)\n", strings.Join(r.ObjectiveMisses, "; "))
	} else if r.HasObjective {
		text.WriteString("  objective: met\n")
	}
	return text.String()
}

// Cost summarizes the usage of a group of processes.
type Cost struct {
	Cores, BusiestCores    float64
	MicrosecondsPerRequest float64
	MaxResidentMiB         float64
}

// ComputeCost summarizes usages, which is one of r's process groups.
func (r *Result) ComputeCost(usages []ProcessUsage) Cost {
	var cost Cost
	for _, usage := range usages {
		cores := usage.CPUSeconds / r.DurationSeconds
		cost.Cores += cores
		cost.BusiestCores = max(cost.BusiestCores, cores)
		cost.MaxResidentMiB = max(cost.MaxResidentMiB, float64(usage.ResidentBytes)/(1<<20))
	}
	if r.RequestsPerSecond > 0 {
		cost.MicrosecondsPerRequest = cost.Cores * 1e6 / r.RequestsPerSecond
	}
	return cost
}

func (r *Result) formatUsage(text *strings.Builder, name string, usages []ProcessUsage) {
	if len(usages) == 0 {
		return
	}
	cost := r.ComputeCost(usages)
	fmt.Fprintf(text, "  %s (%d): %.2f cores, busiest %.2f; %.1f µs CPU per request; largest RSS %.0f MiB\n",
		name, len(usages), cost.Cores, cost.BusiestCores, cost.MicrosecondsPerRequest, cost.MaxResidentMiB)
}
