package eventloop

import (
	"math"
	"testing"
	"time"
)

func TestPacerLimitsWorkToShareOfQuota(t *testing.T) {
	const quota, sliceDuration = 0.25, time.Millisecond
	for otherShare, expectedShare := range map[float64]float64{0: maxProcessShare, 0.3: maxProcessShare - 0.3, 0.65: minWorkShare} {
		var pacer QuotaPacer
		var now, workTime time.Duration
		recordUsage := func(wasWorking bool) time.Duration {
			return pacer.recordUsage(quota, now, workTime+time.Duration(otherShare*quota*float64(now)), wasWorking)
		}
		for now < time.Minute {
			recordUsage(false)
			now, workTime = now+sliceDuration, workTime+sliceDuration
			idleDuration := recordUsage(true)
			if idleDuration > 0 && workTime <= 15*time.Millisecond {
				t.Fatalf("otherShare %v: idleDuration is %v after %v of work, expected 0", otherShare, idleDuration, workTime)
			}
			now += idleDuration
		}
		if share := workTime.Seconds() / now.Seconds() / quota; math.Abs(share-expectedShare) > 0.01 {
			t.Errorf("otherShare %v: the work used %.2f of the quota, expected %.2f", otherShare, share, expectedShare)
		}
	}
}
