package replica

import (
	"testing"
	"time"
)

func TestStepLoadHasHysteresis(t *testing.T) {
	load := stepLoad{getTotals: func() loadTotals { return loadTotals{} }}
	for index, window := range []struct {
		percent int
		isBusy  bool
	}{{busyPercent - 1, false}, {busyPercent, true}, {busyPercent / 2, true}, {busyPercent/2 - 1, false}} {
		endTime := time.Duration(index+1) * loadWindow
		if !load.recordStep(endTime-loadWindow*time.Duration(window.percent)/100, endTime) || load.isBusy != window.isBusy {
			t.Errorf("isBusy after window %d is %t, expected %t", index, load.isBusy, window.isBusy)
		}
	}
}

func TestStepLoadMustMatchBusyPollers(t *testing.T) {
	var totals loadTotals
	load := stepLoad{getTotals: func() loadTotals { return totals }}
	for index, window := range []struct {
		percent, pollerPercent int
		isBusy                 bool
	}{{40, 60, false}, {60, 60, true}, {25, 60, false}, {maxBusyPercent, 100, true}} {
		endTime := time.Duration(index+1) * loadWindow
		totals.Poller += loadWindow * time.Duration(window.pollerPercent) / 100
		load.recordStep(endTime-loadWindow*time.Duration(window.percent)/100, endTime)
		if load.isBusy != window.isBusy {
			t.Errorf("isBusy after window %d is %t, expected %t", index, load.isBusy, window.isBusy)
		}
	}
}

func TestStepLoadPrefersALongerCycleBesideReads(t *testing.T) {
	for name, test := range map[string]struct {
		pollerPercent, applyPercent, otherPercent int
		barrierCount                              int64
		isBusy                                    bool
		congestionPercent                         int64
	}{
		"no reads":                   {80, 40, 40, 0, true, 0},
		"light load":                 {80, 20, 25, 1000, false, 0},
		"busy service core":          {50, 30, 30, 1000, false, 49},
		"saturated beside full ones": {90, 55, 40, 1000, false, 99},
		"saturated beside idle ones": {50, 55, 40, 1000, true, 99},
	} {
		var totals loadTotals
		load := stepLoad{getTotals: func() loadTotals { return totals }}
		for endTime := loadWindow; endTime <= 10*loadWindow; endTime += loadWindow {
			totals.Poller += loadWindow * time.Duration(test.pollerPercent) / 100
			totals.Service += loadWindow * time.Duration(test.applyPercent+test.otherPercent) / 100
			totals.Displaced += loadWindow * time.Duration(test.otherPercent) / 200
			totals.barrierCount += test.barrierCount
			// The steps of apply include the time of the loops that preempt it.
			load.recordStep(endTime-loadWindow*time.Duration(test.applyPercent+test.otherPercent)/100, endTime)
		}
		if load.isBusy != test.isBusy || load.congestionPercent != test.congestionPercent {
			t.Errorf("%s: isBusy is %t and congestionPercent %d, expected %t and %d", name, load.isBusy, load.congestionPercent, test.isBusy, test.congestionPercent)
		}
	}
}
