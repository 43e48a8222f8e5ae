package bench

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/bench/endurance"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
	"quorate/test/cluster"
)

func TestLostLocksAreCounted(t *testing.T) {
	t.Parallel()
	failReleases := tamperResponses(func(_ int, response *pb.TxnResponse) {
		if len(response.Responses) > 0 && response.Responses[0].GetResponseDeleteRange() != nil {
			response.Succeeded = false
			response.Responses = nil
		}
	})
	result := runWithFault(t, newSmallFleet(), failReleases, time.Second, false)
	if result.GetCount(report.LocksLost) == 0 {
		t.Fatalf("expected %s:\n%s", report.LocksLost, result.FormatSummary())
	}
}

func TestEnduranceCountsSlowRequestsAndStopsAtFailedFault(t *testing.T) {
	t.Parallel()

	var remainingDelayCount atomic.Int32
	delayReads := tamperResponses(func(int, *pb.RangeResponse) {
		if remainingDelayCount.Load() > 0 {
			time.Sleep(300 * time.Millisecond)
			remainingDelayCount.Add(-1)
		}
	})
	workload := &endurance.Config{Config: *newSmallFleet(), FaultDuration: time.Second}
	workload.InjectFault = func(context.Context, string, time.Duration) error {
		remainingDelayCount.Store(3)
		return errors.New("the injection failed")
	}
	replica := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
	options := newOptions(delayReads.startProxy(t, replica.ClientAddress))
	options.Duration = 2 * time.Second
	result := runWorkload(t, options, workload)
	hasSlowRequest := func(second report.SecondOutcomes) bool { return second.Slow > 0 }
	if !slices.ContainsFunc(result.Endurance.Seconds, hasSlowRequest) {
		t.Errorf("the seconds are %+v, expected slow requests", result.Endurance.Seconds)
	}
	if len(result.Endurance.Faults) != 1 || result.Endurance.CheckFaults() == nil {
		t.Errorf("the faults are %+v, expected only one, which failed", result.Endurance.Faults)
	}
}

func TestProxyShutdownFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stopped, remaining := c.StartProxy(), c.StartProxy()
	workload := newSmallFleet()
	// A long TTL keeps a busy machine from ending leases.
	workload.TTL = time.Minute
	workload.InjectFaults = func(ctx context.Context, _ func(context.Context) error) {
		clock.SleepUnlessDone(ctx, 200*time.Millisecond)
		stopped.SendSignal(syscall.SIGTERM)
	}
	result := runWorkload(t, newOptions(stopped.ClientAddress, remaining.ClientAddress), workload)
	if hasFailure(result) {
		t.Errorf("expected no failure:\n%s", result.FormatSummary())
	}
	if exitCode := stopped.WaitForExit(); exitCode != 0 {
		t.Errorf("exit code is %d, expected 0", exitCode)
	}
}
