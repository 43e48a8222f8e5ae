// Package isolation runs expensive requests against real processes, beside a light client.
package isolation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

var (
	keyCount       = flag.Int("keys", 120_000, "number of keys of 100 bytes")
	replicaCount   = flag.Int("replicas", 3, "number of replicas")
	loadDuration   = flag.Duration("duration", 500*time.Millisecond, "time for which each heavy load starts requests")
	memoryLimitMiB = flag.Int("memory-mib", 2048, "--memory-limit of each replica")
	dueLeaseCount  = flag.Int("due-leases", 2000, "number of leases that are due together")
	seed           = flag.Uint64("seed", 1, "seed of the random requests")
)

const keyPrefix = "data/"

func formatKey(index int) string { return fmt.Sprintf("%s%08d", keyPrefix, index) }

// harness is a cluster with keyCount keys.
type harness struct {
	*cluster.Cluster
	// heavyClients and lightClients have one connection for each replica.
	heavyClients, lightClients []*clientv3.Client
}

func startHarness(t *testing.T, flags ...string) *harness {
	flags = append(flags, fmt.Sprintf("--memory-limit=%dMiB", *memoryLimitMiB))
	h := &harness{Cluster: cluster.Start(t, cluster.Options{ReplicaCount: *replicaCount, Flags: flags})}
	for _, replica := range h.Replicas {
		h.heavyClients, h.lightClients = append(h.heavyClients, replica.NewClient()), append(h.lightClients, replica.NewClient())
	}
	return h
}

// runCounted calls send for each index below count, and repeats a call that is refused for overload.
func (h *harness) runCounted(t *testing.T, count, concurrency int, send func(client *clientv3.Client, index int) error) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() (err error) {
			for err = rpctypes.ErrTooManyRequests; err == rpctypes.ErrTooManyRequests; { //nolint:errorlint // The client returns this value.
				err = send(h.heavyClients[index%len(h.heavyClients)], index)
			}
			return err
		})
	}
	testutil.RequireNoError(t, group.Wait())
}

// putKeys writes count keys, at the indexes firstIndex + i*stride.
func (h *harness) putKeys(t *testing.T, firstIndex, count, stride int, options ...clientv3.OpOption) {
	t.Helper()
	const putsPerTxn = 100
	h.runCounted(t, count/putsPerTxn, 32, func(client *clientv3.Client, txnIndex int) error {
		_, err := client.Txn(t.Context()).Then(buildList(putsPerTxn, func(index int) clientv3.Op {
			return clientv3.OpPut(formatKey(firstIndex+(txnIndex*putsPerTxn+index)*stride), strings.Repeat("v", 100), options...)
		})...).Commit()
		return err
	})
}

func buildList[Element any](length int, build func(index int) Element) []Element {
	list := make([]Element, length)
	for index := range list {
		list[index] = build(index)
	}
	return list
}

// limitPattern matches the errors that name a limit.
var limitPattern = regexp.MustCompile(`too many requests|write cost limit|(reset by the )?output memory limit|exceeds 1 GiB|database space exceeded|request is too large|too many operations`)

// runHeavyLoad repeats send on concurrency goroutines for loadDuration. It then cancels the calls that take
// as long again. It returns the number of outcomes by the name of their limit, "ok" or "canceled".
func (h *harness) runHeavyLoad(t *testing.T, concurrency int, send func(context.Context, *clientv3.Client, *rand.Rand) error) map[string]int {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(2**loadDuration+2*time.Second, cancel).Stop()
	defer cancel()
	var mutex sync.Mutex
	var group errgroup.Group
	outcomeCounts, endTime := map[string]int{}, time.Now().Add(*loadDuration)
	for worker := range concurrency {
		group.Go(func() error {
			for random := rand.New(rand.NewPCG(*seed, uint64(worker))); time.Now().Before(endTime); {
				outcome, err := "ok", send(ctx, h.heavyClients[worker%len(h.heavyClients)], random)
				if errors.Is(err, context.Canceled) || status.Code(err) == codes.Canceled {
					outcome = "canceled"
				} else if err != nil {
					outcome = limitPattern.FindString(err.Error())
				}
				if outcome == "" {
					return err
				}
				mutex.Lock()
				outcomeCounts[outcome]++
				mutex.Unlock()
			}
			return nil
		})
	}
	testutil.RequireNoError(t, group.Wait())
	t.Logf("outcomes: %v", outcomeCounts)
	return outcomeCounts
}

// runLightClient renews a lease, writes and reads until ctx ends, and returns the longest latency.
func runLightClient(ctx context.Context, client *clientv3.Client, key string) (maxLatency time.Duration, err error) {
	callCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*cluster.Timeout)
	defer cancel()
	lease, err := client.Grant(callCtx, 10)
	if err != nil {
		return 0, err
	}
	for step := 0; err == nil && (ctx.Err() == nil || step%3 != 0); step++ {
		time.Sleep(2 * time.Millisecond)
		startTime := time.Now()
		switch step % 3 {
		case 0:
			if _, err = client.Put(callCtx, key, "", clientv3.WithLease(lease.ID)); err == rpctypes.ErrNoSpace { //nolint:errorlint // The client returns this value.
				err = nil
			}
		case 1:
			_, err = client.Get(callCtx, "light/", clientv3.WithPrefix())
		default:
			_, err = client.KeepAliveOnce(callCtx, lease.ID)
		}
		maxLatency = max(maxLatency, time.Since(startTime))
	}
	return maxLatency, err
}

// runBesideLightClients runs a subtest, during which every request of one light client per replica must succeed.
func (h *harness) runBesideLightClients(t *testing.T, name string, run func(t *testing.T)) {
	t.Run(name, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var group errgroup.Group
		latencies := make([]time.Duration, len(h.lightClients))
		for index, client := range h.lightClients {
			group.Go(func() error {
				latency, err := runLightClient(ctx, client, fmt.Sprint("light/", index))
				latencies[index] = latency.Round(time.Millisecond)
				return err
			})
		}
		run(t)
		cancel()
		testutil.RequireNoError(t, group.Wait())
		t.Logf("longest latency of each light client: %v; peak memory so far: %d MiB", latencies, h.requireMemoryWithinLimit(t))
	})
}

func (h *harness) requireMemoryWithinLimit(t *testing.T) (peakMiB int) {
	t.Helper()
	for _, replica := range h.Replicas {
		status := testutil.RequireResult(os.ReadFile(fmt.Sprintf("/proc/%d/status", replica.GetPID())))(t)
		peakKiB := testutil.RequireResult(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1])))(t)
		peakMiB = max(peakMiB, peakKiB>>10)
	}
	if peakMiB > *memoryLimitMiB {
		t.Errorf("peak resident memory is %d MiB, expected at most %d", peakMiB, *memoryLimitMiB)
	}
	return peakMiB
}

// requireRestartWithinLimit kills and restarts all replicas, which must then agree on their keys.
func (h *harness) requireRestartWithinLimit(t *testing.T) {
	t.Helper()
	for _, replica := range h.Replicas {
		replica.Kill()
	}
	startTime := time.Now()
	h.StartAll()
	t.Logf("restart: %v, peak memory %d MiB", time.Since(startTime).Round(time.Millisecond), h.requireMemoryWithinLimit(t))
	cluster.WaitUntil(t, "equal hashes", func() error {
		first := new(clientv3.HashKVResponse)
		for index, replica := range h.Replicas {
			response, err := h.lightClients[index].HashKV(t.Context(), replica.ClientAddress, first.HashRevision)
			if index == 0 {
				first = response
			}
			if err != nil || response.Hash != first.Hash {
				return fmt.Errorf("hash of %s is %v, expected %v: %w", replica.Name, response, first, err)
			}
		}
		return nil
	})
}
