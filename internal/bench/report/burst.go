package report

import (
	"fmt"
	"slices"
	"strings"
)

// BurstSchedule divides a timeline into phases. Each field is an index into it, and so a number of seconds.
type BurstSchedule struct {
	// PeakEnd ends the measurement of the peak. A normal load runs until Start, and again from End.
	PeakEnd int `json:"peak_end"`
	Start   int `json:"start"`
	End     int `json:"end"`
}

// Phase summarizes consecutive intervals.
type Phase struct {
	// OfferedRate and Goodput are the scheduled and the successful requests per second.
	OfferedRate, Goodput float64
	// MedianP99 and MaxP99 are over the intervals' p99 of successful reads or writes, whichever is higher, in milliseconds.
	MedianP99, MaxP99 float64
	FailureCount      int64
}

// BurstSummary describes the service around a burst.
type BurstSummary struct {
	Peak, Before, During, After Phase
	// RecoverySeconds is the time from the end of the burst to the end of the last abnormal interval.
	RecoverySeconds int
	// HasRecovered reports whether the last interval follows the burst and is normal.
	HasRecovered bool
}

// An interval is normal if no request fails, its goodput is at least minNormalShare of
// the offered rate, and its p99 is within maxNormalP99 or twice that before the burst.
const minNormalShare, maxNormalP99 = 0.8, 250

// SummarizeBurst summarizes the timeline by r.Burst, which must be set.
func (r *Result) SummarizeBurst() BurstSummary {
	schedule := r.Burst
	summary := BurstSummary{
		Peak: r.summarizePhase(0, schedule.PeakEnd),
		// The first interval after the peak contains its backlog.
		Before: r.summarizePhase(schedule.PeakEnd+1, schedule.Start),
		During: r.summarizePhase(schedule.Start, schedule.End),
		After:  r.summarizePhase(schedule.End, len(r.Timeline)),
	}
	for index := schedule.End; index < len(r.Timeline); index++ {
		phase := r.summarizePhase(index, index+1)
		summary.HasRecovered = phase.FailureCount == 0 && phase.Goodput >= minNormalShare*phase.OfferedRate &&
			phase.MaxP99 <= max(maxNormalP99, 2*summary.Before.MaxP99)
		if !summary.HasRecovered {
			summary.RecoverySeconds = index + 1 - schedule.End
		}
	}
	return summary
}

// summarizePhase summarizes those of the intervals [first, end) that exist.
func (r *Result) summarizePhase(first, end int) (phase Phase) {
	if end = min(end, len(r.Timeline)); first >= end {
		return phase
	}
	seconds := r.Timeline[end-1].EndSeconds
	if first > 0 {
		seconds -= r.Timeline[first-1].EndSeconds
	}
	var p99s []float64
	for _, interval := range r.Timeline[first:end] {
		phase.OfferedRate += float64(interval.Counters[Offered.String()]) / seconds
		phase.Goodput += float64(interval.Counters[Requests.String()]) / seconds
		for _, counter := range []Counter{Refusals, Timeouts, Errors, Dropped} {
			phase.FailureCount += interval.Counters[counter.String()]
		}
		if interval.Counters[Requests.String()] > 0 {
			p99s = append(p99s, max(interval.P99[Read.String()], interval.P99[Write.String()]))
		}
	}
	if len(p99s) > 0 {
		slices.Sort(p99s)
		phase.MedianP99, phase.MaxP99 = p99s[len(p99s)/2], p99s[len(p99s)-1]
	}
	return phase
}

func (s BurstSummary) formatLines(text *strings.Builder) {
	fmt.Fprintf(text, "  %-13s %12s %9s %9s %19s %9s\n", "phase", "offered/s", "goodput/s", "of peak", "p99: median, worst", "failures")
	for index, phase := range []Phase{s.Peak, s.Before, s.During, s.After} {
		fmt.Fprintf(text, "  %-13s %12.0f %9.0f %8.0f%% %9.1f %9.1f %9d\n", []string{"peak", "before", "burst", "after"}[index],
			phase.OfferedRate, phase.Goodput, 100*phase.Goodput/max(s.Peak.Goodput, 1), phase.MedianP99, phase.MaxP99, phase.FailureCount)
	}
	if s.HasRecovered {
		fmt.Fprintf(text, "  recovery: normal %d s after the burst\n", s.RecoverySeconds)
	} else {
		fmt.Fprintf(text, "  recovery: NONE within %d s\n", s.RecoverySeconds)
	}
}
