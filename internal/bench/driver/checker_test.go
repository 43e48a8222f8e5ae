package driver

import (
	"context"
	"slices"
	"testing"
	"time"

	"quorate/internal/bench/report"
)

type workloadFunc func(run *Run)

func (workloadFunc) GetHostCount() int { return 1 }

func (f workloadFunc) Execute(_ context.Context, run *Run) error {
	f(run)
	return nil
}

func TestCheckerLeavesItsShardFreeAndKeepsTheOrder(t *testing.T) {
	var checked []int
	checkStarted := make(chan struct{})
	checkMayEnd := make(chan struct{})
	check := func(shard *Shard, item *int) {
		if *item == 0 {
			close(checkStarted)
			<-checkMayEnd
		}
		checked = append(checked, *item)
		shard.RecordLatency(report.Watch, shard.Now, 1)
	}
	workload := workloadFunc(func(run *Run) {
		shard := run.Shards[0]
		checker := NewChecker(shard, check)
		shard.RunFunction(func() { checker.AddItem(0) })
		<-checkStarted
		shard.RunFunction(func() {
			checker.AddItem(1)
			checker.HandleTimer(shard.Now)
			checker.AddItem(2)
			close(checkMayEnd)
			checker.CheckAllItems()
		})
	})
	options := Options{
		Endpoints: []string{"unused"}, Client: LeanClient, Duration: time.Second, ShardCount: 1, ProcessCount: 1,
	}
	result, err := RunWorkload(t.Context(), "test", options, workload)
	if err != nil {
		t.Fatal(err)
	}
	if count := result.GetLatency(report.Watch).Count; count != 3 || !slices.Equal(checked, []int{0, 1, 2}) {
		t.Fatalf("checked items %v and recorded %d latencies, expected [0 1 2] and 3", checked, count)
	}
}
