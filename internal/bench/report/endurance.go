package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A second is bad if more than one in badRequestRatio of its requests fail or take longer than slowLatency.
const (
	slowLatency       = 250 * time.Millisecond
	badRequestRatio   = 1000
	maxBadSecondCount = 5
)

// Endurance is the part of a result that the endurance workload adds.
type Endurance struct {
	// Faults is sorted by start.
	Faults  []Fault  `json:"faults"`
	Seconds Outcomes `json:"seconds"`
}

// Fault is one injected fault. Its times count from the start of the measurement.
type Fault struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	// Error is set if the injection or the recovery failed.
	Error string `json:"error,omitempty"`
}

// Outcomes holds the requests that were scheduled in each second of the measurement, whenever they ended.
type Outcomes []SecondOutcomes

// SecondOutcomes counts the requests of one second. Requests includes the others.
type SecondOutcomes struct {
	Requests int64 `json:"requests"`
	Failed   int64 `json:"failed,omitempty"`
	Slow     int64 `json:"slow,omitempty"`
}

// isBad is also true for a second of which no request ever ended.
func (s SecondOutcomes) isBad() bool {
	return s.Requests == 0 || (s.Failed+s.Slow)*badRequestRatio > s.Requests
}

func (o *Outcomes) getSecond(index int) *SecondOutcomes {
	for len(*o) <= index {
		*o = append(*o, SecondOutcomes{})
	}
	return &(*o)[index]
}

// RecordRequest counts a request. scheduledTime counts from the start of the measurement, so the warm-up is ignored.
func (o *Outcomes) RecordRequest(scheduledTime, latency time.Duration, hasFailed bool) {
	if scheduledTime < 0 {
		return
	}
	second := o.getSecond(int(scheduledTime / time.Second))
	second.Requests++
	if hasFailed {
		second.Failed++
	} else if latency > slowLatency {
		second.Slow++
	}
}

// AddOutcomes adds the counts of other.
func (o *Outcomes) AddOutcomes(other Outcomes) {
	for index, added := range other {
		second := o.getSecond(index)
		second.Requests += added.Requests
		second.Failed += added.Failed
		second.Slow += added.Slow
	}
}

// addProcess merges the part of another process. A fault that both injected spans both parts.
func (e *Endurance) addProcess(other *Endurance) {
	e.Seconds.AddOutcomes(other.Seconds)
	for _, added := range other.Faults {
		index := slices.IndexFunc(e.Faults, func(fault Fault) bool { return fault.Name == added.Name })
		if index < 0 {
			e.Faults = append(e.Faults, added)
			continue
		}
		fault := &e.Faults[index]
		fault.StartSeconds = min(fault.StartSeconds, added.StartSeconds)
		fault.EndSeconds = max(fault.EndSeconds, added.EndSeconds)
		fault.Error = cmp.Or(fault.Error, added.Error)
	}
	slices.SortFunc(e.Faults, func(a, b Fault) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
}

// countBadSeconds returns the total, and the counts by the last fault that can have delayed a second's requests.
// The name "" has those before the first fault.
func (e *Endurance) countBadSeconds() (totalCount int, countsByFault map[string]int) {
	countsByFault = map[string]int{}
	for index, second := range e.Seconds {
		if !second.isBad() {
			continue
		}
		name := ""
		for _, fault := range e.Faults {
			if fault.StartSeconds < float64(index+1)+slowLatency.Seconds() {
				name = fault.Name
			}
		}
		totalCount++
		countsByFault[name]++
	}
	return totalCount, countsByFault
}

// CheckFaults returns the errors of the faults that failed.
func (e *Endurance) CheckFaults() (err error) {
	for _, fault := range e.Faults {
		if fault.Error != "" {
			err = errors.Join(err, fmt.Errorf("fault %s failed: %s", fault.Name, fault.Error))
		}
	}
	return err
}

func (e *Endurance) findMisses() (misses []string) {
	if count, _ := e.countBadSeconds(); count > maxBadSecondCount {
		misses = append(misses, fmt.Sprintf("bad seconds %d > %d", count, maxBadSecondCount))
	}
	if err := e.CheckFaults(); err != nil {
		misses = append(misses, err.Error())
	}
	return misses
}

func (e *Endurance) formatLines(text *strings.Builder) {
	totalCount, counts := e.countBadSeconds()
	fmt.Fprintf(text, "  bad seconds: %d of %d, %d of them before the first fault\n",
		totalCount, len(e.Seconds), counts[""])
	for _, fault := range e.Faults {
		fmt.Fprintf(text, "    %-16s at %6.1f s for %5.1f s: %d bad seconds\n",
			fault.Name, fault.StartSeconds, fault.EndSeconds-fault.StartSeconds, counts[fault.Name])
	}
}
