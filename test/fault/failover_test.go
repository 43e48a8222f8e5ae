package fault

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// BenchmarkFailover measures the longest gap between one client's acknowledged writes when the leader fails.
// Each iteration is one trial: run it with -benchtime 20x.
func BenchmarkFailover(b *testing.B) {
	faults := []struct {
		name   string
		inject func(*harness, *cluster.Replica)
	}{
		{"shutdown", func(_ *harness, leader *cluster.Replica) { leader.Stop() }},
		{"kill", func(_ *harness, leader *cluster.Replica) { leader.Kill() }},
		{"freeze", func(_ *harness, leader *cluster.Replica) { leader.Pause() }},
		{"cut-off", func(h *harness, leader *cluster.Replica) { h.network.cutLinks(h.listAllLinks(leader)...) }},
	}
	for _, readMode := range readModes {
		for _, fault := range faults {
			b.Run(readMode+"/"+fault.name, func(b *testing.B) {
				h := startHarness(b, readMode, scenarioOptions{})
				h.isQuiet = true
				var gaps []time.Duration
				for b.Loop() {
					gaps = append(gaps, h.measureWriteGap(fault.inject))
				}
				h.checkHistory()
				slices.Sort(gaps)
				b.Logf("gaps: %v", gaps)
				for unit, quantile := range map[string]float64{"p50-gap-ms": 0.5, "p90-gap-ms": 0.9, "max-gap-ms": 1} {
					b.ReportMetric(gaps[int(math.Ceil(quantile*float64(len(gaps))))-1].Seconds()*1000, unit)
				}
				b.ReportMetric(float64(h.fleet.result.Counters["leases_lost"]), "leases-lost")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// measureWriteGap returns the longest gap of a client of one follower, from just before the fault until after the failover.
func (h *harness) measureWriteGap(injectFault func(*harness, *cluster.Replica)) (longestGap time.Duration) {
	// The random part moves the fault relative to the heartbeats.
	time.Sleep(2*electionTimeout + time.Duration(h.random.Int64N(int64(electionTimeout/4))))
	replicas := h.shuffleReplicas(0)
	client := replicas[1].NewClient()
	defer client.Close()
	testutil.RequireNoError(h.t, putValue(client, "/probe", ""))
	ctx, stopProbe := context.WithCancel(h.t.Context())
	var probe sync.WaitGroup
	probe.Go(func() { longestGap = probeWrites(ctx, client) })
	injectFault(h, replicas[0])
	h.holdFault(2*electionTimeout, replicas[0])
	stopProbe()
	probe.Wait()
	replicas[0].Resume()
	h.restoreCluster()
	return longestGap.Round(100 * time.Microsecond)
}

// probeWrites writes back to back until ctx has ended and a write has succeeded.
func probeWrites(ctx context.Context, client *clientv3.Client) (longestGap time.Duration) {
	for lastTime := time.Now(); client.Ctx().Err() == nil; {
		if putValue(client, "/probe", "") == nil {
			longestGap, lastTime = max(longestGap, time.Since(lastTime)), time.Now()
			if ctx.Err() != nil {
				break
			}
		}
	}
	return longestGap
}
