package report

import (
	"fmt"
	"maps"
	"sync"
)

// Violation names a check that an answer failed.
type Violation string

// The checks.
const (
	MalformedResponse Violation = "malformed_response"
	WrongValue        Violation = "wrong_value"
	StaleRead         Violation = "stale_read"
	RevisionOrder     Violation = "revision_order"
	LockExclusion     Violation = "lock_exclusion"
	Fencing           Violation = "fencing"
	TokenOrder        Violation = "token_order"
	ArrivalOrder      Violation = "arrival_order"
	OrphanedLock      Violation = "orphaned_lock"
	DuplicateJob      Violation = "duplicate_job"
	OrphanedJob       Violation = "orphaned_job"
	EarlyBarrier      Violation = "early_barrier"
	StuckBarrier      Violation = "stuck_barrier"
	CounterOrder      Violation = "counter_order"
	WatchOrder        Violation = "watch_order"
	WatchGap          Violation = "watch_gap"
	WatchIncomplete   Violation = "watch_incomplete"
	SilentCancel      Violation = "silent_cancel"
	EarlyExpiry       Violation = "early_expiry"
	LateExpiry        Violation = "late_expiry"
)

const (
	maxExamplesPerViolation = 3
	maxErrorTexts           = 12
	maxLeaseLossExamples    = 8
)

// Findings collects violations and error texts over a whole run, including
// setup and warm-up. The zero value is ready, and it is safe for concurrent use.
type Findings struct {
	mutex           sync.Mutex
	violations      map[Violation]int64
	examples        []string
	errorCounts     map[string]int64
	leaseLosses     []string
	leaseLossCounts map[bool]int
}

// ReportViolation counts a failed check, and keeps the first few descriptions.
func (f *Findings) ReportViolation(violation Violation, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.violations == nil {
		f.violations = map[Violation]int64{}
	}
	f.violations[violation]++
	if f.violations[violation] <= maxExamplesPerViolation {
		f.examples = append(f.examples, string(violation)+": "+fmt.Sprintf(format, arguments...))
	}
}

// ReportError counts err by its text, for at most maxErrorTexts distinct texts.
func (f *Findings) ReportError(err error) {
	text := err.Error()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.errorCounts == nil {
		f.errorCounts = map[string]int64{}
	}
	if f.errorCounts[text] > 0 || len(f.errorCounts) < maxErrorTexts {
		f.errorCounts[text]++
	}
}

// ReportLeaseLoss keeps the first few descriptions of lost leases, separately for those that LeasesUnrenewed counts.
func (f *Findings) ReportLeaseLoss(description string, isUnrenewed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.leaseLossCounts == nil {
		f.leaseLossCounts = map[bool]int{}
	}
	if f.leaseLossCounts[isUnrenewed]++; f.leaseLossCounts[isUnrenewed] <= maxLeaseLossExamples {
		f.leaseLosses = append(f.leaseLosses, description)
	}
}

// GetViolationCount returns the number of failed checks so far.
func (f *Findings) GetViolationCount() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return sumValues(f.violations)
}

func sumValues[Key comparable](counts map[Key]int64) (sum int64) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// GetErrorCounts returns a copy of the counts by error text.
func (f *Findings) GetErrorCounts() map[string]int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.errorCounts)
}
