package replica

import (
	"testing"
	"time"
)

func TestStepLoadHasHysteresis(t *testing.T) {
	var load stepLoad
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
