package client

import (
	"testing"
	"time"
)

// advanceTime has the effect of a sleep of duration.
func (b *connectionBudget) advanceTime(duration time.Duration) { b.lastOpenTime -= duration }

func TestConnectionBudgetBacksOffAndRecovers(t *testing.T) {
	const interval, stepCount = time.Second, 600
	var budget connectionBudget
	if !budget.tryAcquire(interval) {
		t.Fatal("the first connection was refused")
	}
	openedCount := 0
	for range stepCount {
		budget.advanceTime(interval)
		if budget.tryAcquire(interval) {
			openedCount++
		}
	}
	// The wait settles at about backoffHalfLife.
	if openedCount < stepCount/maxBackoffFactor/2 || openedCount > stepCount/5 {
		t.Errorf("%d connections were opened in %d intervals, expected about a tenth", openedCount, stepCount)
	}
	for _, pause := range []time.Duration{10 * backoffHalfLife, 2 * interval} {
		budget.advanceTime(pause)
		if !budget.tryAcquire(interval) {
			t.Errorf("a connection was refused after a pause of %v", pause)
		}
	}
}

func TestOnlyEndOfOutageResetsConnectionBudget(t *testing.T) {
	var budget connectionBudget
	budget.tryAcquire(time.Hour)
	if budget.recordSuccess(); budget.tryAcquire(time.Hour) {
		t.Error("a success without an outage has reset the budget")
	}
	if budget.recordOutage(); budget.tryAcquire(time.Hour) {
		t.Error("an outage has reset the budget before its end")
	}
	if budget.recordSuccess(); !budget.tryAcquire(time.Hour) {
		t.Error("a connection was refused after the end of an outage")
	}
}
