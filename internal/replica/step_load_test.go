package replica

import (
	"testing"
	"time"
)

func TestStepLoadHasHysteresis(t *testing.T) {
	load := stepLoad{getPollerCPUTime: func() time.Duration { return 0 }}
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
	var pollerCPUTime time.Duration
	load := stepLoad{getPollerCPUTime: func() time.Duration { return pollerCPUTime }}
	for index, window := range []struct {
		percent, pollerPercent int
		isBusy                 bool
	}{{40, 60, false}, {60, 60, true}, {25, 60, false}, {maxBusyPercent, 100, true}} {
		endTime := time.Duration(index+1) * loadWindow
		pollerCPUTime += loadWindow * time.Duration(window.pollerPercent) / 100
		load.recordStep(endTime-loadWindow*time.Duration(window.percent)/100, endTime)
		if load.isBusy != window.isBusy {
			t.Errorf("isBusy after window %d is %t, expected %t", index, load.isBusy, window.isBusy)
		}
	}
}
