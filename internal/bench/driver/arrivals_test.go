package driver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestDrawingAheadChangesNoTimeAndNoChoice(t *testing.T) {
	type sentRequest struct {
		scheduledTime time.Duration
		choice        int
	}
	// The number of draws varies, as among the operations of a workload.
	draw := func(choice *int, random *rand.Rand) {
		for *choice = 0; *choice%3 == 0; {
			*choice = random.Int()
		}
	}
	collectRequests := func(start func(*Shard, func(*int, time.Duration))) (requests []sentRequest) {
		shard := &Shard{Run: &Run{Options: Options{Seed: 7}}, Now: time.Hour, IsLoading: true}
		start(shard, func(choice *int, scheduledTime time.Duration) {
			requests = append(requests, sentRequest{scheduledTime, *choice})
		})
		for shard.Now += time.Second; shard.runDueWork() <= shard.Now; {
		}
		return requests
	}
	const ratePerSecond = 1000
	expected := collectRequests(func(shard *Shard, send func(*int, time.Duration)) {
		shard.StartArrivals(ratePerSecond, func(scheduledTime time.Duration, random *rand.Rand) {
			var choice int
			draw(&choice, random)
			send(&choice, scheduledTime)
		})
	})
	actual := collectRequests(func(shard *Shard, send func(*int, time.Duration)) {
		StartDrawnArrivals(shard, ratePerSecond, draw, send)
	})
	if len(expected) < ratePerSecond/2 || !slices.Equal(actual, expected) {
		t.Fatalf("the %d requests differ from the %d of StartArrivals", len(actual), len(expected))
	}
}
