package fault

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// busyReadTimeout makes new reads begin while the rack proxy is paused.
const busyReadTimeout = 150 * time.Millisecond

var speculativeReadsPattern = regexp.MustCompile(`(?m)^quorate_proxy_speculative_reads_total (.*)`)

func getSpeculativeReadCount(t testing.TB, proxy *cluster.Endpoint) float64 {
	match := speculativeReadsPattern.FindSubmatch(proxy.FetchPage("/metrics"))
	return testutil.RequireResult(strconv.ParseFloat(string(match[1]), 64))(t)
}

// startBusyReaders makes the first rack proxy busy enough to read speculatively. Meanwhile one key is written
// through each replica, and no read may miss a write that was acknowledged before the read began.
func (h *harness) startBusyReaders() (stopReaders func()) {
	const readersPerKey, readInterval, writeInterval = 20, 15 * time.Millisecond, 5 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	reader := h.newWorkerClient(h.rackProxies[0])
	for _, replica := range h.Replicas {
		key, writer := "/busy/"+replica.Name, h.newWorkerClient(&replica.Endpoint)
		var acknowledgedRevision atomic.Int64
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(writeInterval) {
				if response, err := writer.Put(ctx, key, ""); err == nil {
					acknowledgedRevision.Store(response.Header.Revision)
				}
			}
		})
		for range readersPerKey {
			workers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(readInterval) {
					if err := checkModRevision(ctx, reader, key, acknowledgedRevision.Load()); err != nil {
						h.t.Error(err)
						cancel()
					}
				}
			})
		}
	}
	return sync.OnceFunc(func() {
		cancel()
		workers.Wait()
	})
}

// checkModRevision returns an error only if a read of key succeeds, and precedes minRevision.
func checkModRevision(ctx context.Context, client *clientv3.Client, key string, minRevision int64) error {
	ctx, cancel := context.WithTimeout(ctx, busyReadTimeout)
	defer cancel()
	response, err := client.Get(ctx, key)
	if err == nil && minRevision != 0 && (len(response.Kvs) == 0 || response.Kvs[0].ModRevision < minRevision) {
		return fmt.Errorf("stale read of %s: %v, expected a ModRevision of at least %d", key, response, minRevision)
	}
	return nil
}

// waitForSpeculativeReads returns false if the first rack proxy has confirmed no further ones within timeout.
func (h *harness) waitForSpeculativeReads(timeout time.Duration) bool {
	const minReadCount = 500
	initialCount := getSpeculativeReadCount(h.t, h.rackProxies[0])
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if count := getSpeculativeReadCount(h.t, h.rackProxies[0]); count >= initialCount+minReadCount {
			h.logStep("the rack proxy has confirmed %v speculative reads", count)
			return true
		}
	}
	return false
}

// The leader's longer election timeout makes it answer reads after its successor has committed writes.
// The rack proxy is paused during the election and hears no other replica afterwards, so
// only the missing confirmations keep it from passing those answers on.
// It runs alone, because the proxy does not reach the read rate of speculation beside other clusters.
func TestDeposedLeaderAnswersSpeculativeReads(t *testing.T) {
	h := startHarness(t, readIndexMode, scenarioOptions{pathDelay: 2 * time.Millisecond})
	leader := h.shuffleReplicas(1)[0]
	leader.Arguments = append(leader.Arguments, "--election-timeout", faultDuration.String())
	h.killAndRestart(0, leader)
	h.transferLeadership(0, leader)
	stopReaders := h.startBusyReaders()
	defer stopReaders()
	isSpeculating := h.waitForSpeculativeReads(10 * time.Second)
	followers := h.ListReplicasExcept(leader)
	links := listLinksBetween([]*cluster.Replica{leader}, followers)
	for _, follower := range followers {
		links = append(links, link{from: follower.Host, to: h.rackProxies[0].Host})
	}
	h.logStep("isolate %s together with the rack proxy", leader.Name)
	h.rackProxies[0].Pause()
	h.network.cutLinks(links...)
	h.waitForWritesAt(followers[0].ClientAddress)
	time.Sleep(busyReadTimeout)
	h.rackProxies[0].Resume()
	time.Sleep(electionTimeout)
	h.restoreCluster()
	stopReaders()
	h.checkHistory()
	if !isSpeculating {
		t.Skip("the machine is too busy for the read rate at which a proxy reads speculatively")
	}
}
