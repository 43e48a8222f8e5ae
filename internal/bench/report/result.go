package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Result is the outcome of a run, and the format of the JSON output.
type Result struct {
	Workload string `json:"workload"`
	Topology string `json:"topology,omitempty"`
	// Arguments is the command line of the first process.
	Arguments       []string `json:"arguments,omitempty"`
	DurationSeconds float64  `json:"duration_seconds"`
	// StartTime is the wall time at which the measurement began; after a merge, in the first process.
	StartTime    time.Time `json:"start_time"`
	ProcessIndex int       `json:"process_index"`
	// Processes is set by a merge.
	Processes []ProcessSummary `json:"processes,omitempty"`

	Counters    map[string]int64         `json:"counters"`
	Latencies   map[string]*Distribution `json:"latencies"`
	Violations  map[Violation]int64      `json:"violations"`
	Examples    []string                 `json:"violation_examples,omitempty"`
	ErrorCounts map[string]int64         `json:"error_counts,omitempty"`
	LeaseLosses []string                 `json:"lease_loss_examples,omitempty"`
	// WriteGapMilliseconds is the longest time in which one process saw no acknowledged write.
	WriteGapMilliseconds float64 `json:"write_gap_ms"`

	Generators []ProcessUsage `json:"generators"`
	Servers    []ProcessUsage `json:"servers,omitempty"`
	// Proxies are the rack proxies.
	Proxies     []ProcessUsage `json:"proxies,omitempty"`
	HostProxies []ProcessUsage `json:"host_proxies,omitempty"`

	// StealSeconds is the core time that the hypervisor withheld from the generator's machine; after a merge, the largest.
	StealSeconds float64 `json:"steal_seconds"`

	// HasObjective is set for workloads that the latency objective applies to.
	HasObjective bool `json:"has_objective"`
	// AllowanceMilliseconds is added to each latency limit of the objective, as is three times the p99 of IdleEcho.
	AllowanceMilliseconds float64 `json:"allowance_ms"`

	// Burst is set by the burst workload.
	Burst *BurstSchedule `json:"burst,omitempty"`
	// Locks is set by the workloads of package locks, which have one process.
	Locks *LockCosts `json:"locks,omitempty"`
	// Endurance is set by the endurance workload, whose objective replaces that for latency.
	Endurance *Endurance `json:"endurance,omitempty"`

	// The next fields derive from those above.
	RequestsPerSecond   float64  `json:"requests_per_second"`
	DeliveriesPerSecond float64  `json:"deliveries_per_second"`
	ObjectiveMisses     []string `json:"objective_misses"`

	Timeline []Interval `json:"timeline"`
}

// Distribution summarizes a histogram in milliseconds.
type Distribution struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
	// Histogram is in HdrHistogram's compressed V2 encoding, in microseconds.
	Histogram string `json:"histogram"`
}

// ProcessUsage is what one process consumed during the measurement.
type ProcessUsage struct {
	// ID is equal in the results of two generators that measured the same process.
	ID            string  `json:"id"`
	CPUSeconds    float64 `json:"cpu_seconds"`
	ResidentBytes int64   `json:"resident_bytes"`
	// SentBytes is the network output of the machine of a remote replica.
	SentBytes float64 `json:"sent_bytes,omitempty"`
}

// Interval is one progress line.
type Interval struct {
	// EndSeconds counts from the start of the measurement.
	EndSeconds float64            `json:"end_seconds"`
	Counters   map[string]int64   `json:"counters"`
	P99        map[string]float64 `json:"p99_ms"`
}

// BuildInterval summarizes the recorder as the interval that ends at endSeconds.
func (r *Recorder) BuildInterval(endSeconds float64) Interval {
	interval := Interval{EndSeconds: endSeconds, Counters: map[string]int64{}, P99: map[string]float64{}}
	for index, count := range r.Counters {
		if count != 0 {
			interval.Counters[counterNames[index]] = count
		}
	}
	for index, histogram := range r.histograms {
		if histogram.TotalCount() > 0 {
			interval.P99[latencyNames[index]] = getPercentileMilliseconds(histogram, 99)
		}
	}
	return interval
}

// SetMeasurements stores the measurements and findings in r, and computes the derived fields.
func (r *Result) SetMeasurements(recorder *Recorder, findings *Findings) error {
	findings.mutex.Lock()
	r.Violations, r.ErrorCounts = map[Violation]int64{}, map[string]int64{}
	maps.Copy(r.Violations, findings.violations)
	maps.Copy(r.ErrorCounts, findings.errorCounts)
	r.Examples, r.LeaseLosses = slices.Clone(findings.examples), slices.Clone(findings.leaseLosses)
	findings.mutex.Unlock()

	r.Counters, r.Latencies = map[string]int64{}, map[string]*Distribution{}
	for index, count := range recorder.Counters {
		r.Counters[counterNames[index]] = count
	}
	for index, histogram := range recorder.histograms {
		if histogram.TotalCount() == 0 {
			continue
		}
		encoded, err := histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return fmt.Errorf("encode %s histogram: %w", latencyNames[index], err)
		}
		r.Latencies[latencyNames[index]] = &Distribution{
			Count:     histogram.TotalCount(),
			P50:       getPercentileMilliseconds(histogram, 50),
			P99:       getPercentileMilliseconds(histogram, 99),
			P999:      getPercentileMilliseconds(histogram, 99.9),
			Max:       getPercentileMilliseconds(histogram, 100),
			Histogram: string(encoded),
		}
	}
	if r.DurationSeconds > 0 {
		r.RequestsPerSecond = float64(r.GetCount(Requests)) / r.DurationSeconds
		r.DeliveriesPerSecond = float64(r.GetCount(Deliveries)) / r.DurationSeconds
	}
	r.ObjectiveMisses = r.findObjectiveMisses()
	return nil
}

// GetCount returns the value of counter.
func (r *Result) GetCount(counter Counter) int64 {
	return r.Counters[counter.String()]
}

// GetLatency returns the distribution of kind, which is zero if it has no samples.
func (r *Result) GetLatency(kind Latency) Distribution {
	if distribution := r.Latencies[kind.String()]; distribution != nil {
		return *distribution
	}
	return Distribution{}
}

// GetViolationCount returns the number of failed checks.
func (r *Result) GetViolationCount() int64 {
	return sumValues(r.Violations)
}

// MergeResults combines the results of processes that ran one workload at the same time.
// Histograms merge exactly. The timeline keeps the highest p99 of any process.
func MergeResults(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("no results to merge")
	}
	first := results[0]
	merged := &Result{
		Workload: first.Workload, Topology: first.Topology, Arguments: first.Arguments,
		HasObjective: first.HasObjective, AllowanceMilliseconds: first.AllowanceMilliseconds,
		StartTime: first.StartTime, Burst: first.Burst, Locks: first.Locks,
	}
	recorder := NewRecorder()
	findings := &Findings{violations: map[Violation]int64{}, errorCounts: map[string]int64{}}
	for _, result := range results {
		if result.Workload != first.Workload {
			return nil, fmt.Errorf("workload is %q, expected %q", result.Workload, first.Workload)
		}
		if err := recorder.addResult(result); err != nil {
			return nil, err
		}
		addCounts(findings.violations, result.Violations)
		addCounts(findings.errorCounts, result.ErrorCounts)
		findings.examples = append(findings.examples, result.Examples...)
		findings.leaseLosses = append(findings.leaseLosses, result.LeaseLosses...)
		merged.DurationSeconds = max(merged.DurationSeconds, result.DurationSeconds)
		merged.WriteGapMilliseconds = max(merged.WriteGapMilliseconds, result.WriteGapMilliseconds)
		merged.StealSeconds = max(merged.StealSeconds, result.StealSeconds)
		merged.Generators = append(merged.Generators, result.Generators...)
		merged.Servers = mergeUsages(merged.Servers, result.Servers)
		merged.Proxies = mergeUsages(merged.Proxies, result.Proxies)
		merged.HostProxies = mergeUsages(merged.HostProxies, result.HostProxies)
		merged.Processes = append(merged.Processes, result.listProcesses()...)
		merged.addTimeline(result.Timeline)
		if result.Endurance != nil {
			merged.Endurance = cmp.Or(merged.Endurance, &Endurance{})
			merged.Endurance.addProcess(result.Endurance)
		}
	}
	return merged, merged.SetMeasurements(recorder, findings)
}

func (r *Recorder) addResult(result *Result) error {
	for index, name := range counterNames {
		r.Counters[index] += result.Counters[name]
	}
	for index, name := range latencyNames {
		if err := r.AddDistribution(Latency(index), result.Latencies[name]); err != nil {
			return err
		}
	}
	return nil
}

// AddDistribution adds the samples of distribution, which may be nil, to the histogram kind.
func (r *Recorder) AddDistribution(kind Latency, distribution *Distribution) error {
	if distribution == nil {
		return nil
	}
	histogram, err := hdrhistogram.Decode([]byte(distribution.Histogram))
	if err != nil {
		return fmt.Errorf("decode %s histogram: %w", kind, err)
	}
	r.histograms[kind].Merge(histogram)
	return nil
}

// mergeUsages appends the processes of added that known lacks.
func mergeUsages(known, added []ProcessUsage) []ProcessUsage {
	isKnown := map[string]bool{}
	for _, usage := range known {
		isKnown[usage.ID] = true
	}
	return append(known, slices.DeleteFunc(slices.Clone(added), func(usage ProcessUsage) bool { return isKnown[usage.ID] })...)
}

func (r *Result) addTimeline(timeline []Interval) {
	for index, interval := range timeline {
		if index == len(r.Timeline) {
			r.Timeline = append(r.Timeline, Interval{interval.EndSeconds, map[string]int64{}, map[string]float64{}})
		}
		addCounts(r.Timeline[index].Counters, interval.Counters)
		for name, p99 := range interval.P99 {
			r.Timeline[index].P99[name] = max(r.Timeline[index].P99[name], p99)
		}
	}
}

func addCounts[Key comparable](sums, counts map[Key]int64) {
	for key, count := range counts {
		sums[key] += count
	}
}

// WriteFile stores r as JSON.
func (r *Result) WriteFile(path string) error {
	encoded, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}

// MergeFiles reads the files that WriteFile stored and merges them.
func MergeFiles(paths []string) (*Result, error) {
	results := make([]*Result, len(paths))
	for index, path := range paths {
		encoded, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		results[index] = &Result{}
		if err := json.Unmarshal(encoded, results[index]); err != nil {
			return nil, fmt.Errorf("parse %s: %w", path, err)
		}
	}
	return MergeResults(results)
}
