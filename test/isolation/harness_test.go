// Package isolation runs expensive requests against real processes, beside a light client.
package isolation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
	"quorate/test/cluster"
)

var (
	keyCount           = flag.Int("keys", 120_000, "number of keys of 100 bytes")
	replicaCount       = flag.Int("replicas", 3, "number of replicas")
	loadDuration       = flag.Duration("duration", 500*time.Millisecond, "time for which each heavy load starts requests")
	memoryLimitMiB     = flag.Int("memory-mib", 2048, "--memory-limit of each replica")
	dueLeaseCount      = flag.Int("due-leases", 2000, "number of leases that are due together")
	seed               = flag.Uint64("seed", 1, "seed of the random requests")
	fillsQuota         = flag.Bool("fill-quota", false, "fill the default quota of the memory limit")
	wrapperPath        = flag.String("wrapper", "", "program that executes each process, as to set its cores or cgroup; it receives a replica's index, proxy or light, and the command")
	detectsMemoryLimit = flag.Bool("detect-memory-limit", false, "omit --memory-limit, because -wrapper sets a cgroup limit of -memory-mib")
)

const keyPrefix = "data/"

func formatKey(index int) string { return fmt.Sprintf("%s%08d", keyPrefix, index) }

// Each user's password is its name.
const heavyUser, lightUser = "heavy", "light"

// harness is a cluster and a proxy, with mutual TLS and auth.
type harness struct {
	*cluster.Cluster
	proxy *cluster.Endpoint
	// heavyClients and rootClients have one connection for each replica.
	heavyClients, rootClients []*clientv3.Client
	proxiedClient             *clientv3.Client
	heavyToken                string
	lightCertificate          certs.Files
}

func getCommandPrefix(processName string) []string {
	if *wrapperPath == "" {
		return nil
	}
	return []string{*wrapperPath, processName}
}

func startHarness(t *testing.T, flags ...string) *harness {
	if !*detectsMemoryLimit {
		flags = append(flags, fmt.Sprintf("--memory-limit=%dMiB", *memoryLimitMiB))
	}
	h := &harness{Cluster: cluster.Start(t, cluster.Options{
		ReplicaCount: *replicaCount, Flags: flags, UseTLS: true,
		GetCommandPrefix: func(index int) []string { return getCommandPrefix(strconv.Itoa(index)) },
	})}
	h.ProxyCommandPrefix = getCommandPrefix("proxy")
	h.proxy = h.StartProxy()
	h.enableAuth(t)
	for _, replica := range h.Replicas {
		h.heavyClients, h.rootClients = append(h.heavyClients, h.newHeavyClient(t, &replica.Endpoint)), append(h.rootClients, replica.NewClient())
	}
	h.proxiedClient = h.newHeavyClient(t, h.proxy)
	return h
}

func (h *harness) enableAuth(t *testing.T) {
	t.Helper()
	root, ctx := h.NewClient(), t.Context()
	for _, name := range []string{"root", heavyUser, lightUser} {
		testutil.RequireResult(root.RoleAdd(ctx, name))(t)
		testutil.RequireResult(root.RoleGrantPermission(ctx, name, "a", "z", clientv3.PermissionType(clientv3.PermReadWrite)))(t)
		testutil.RequireResult(root.UserAdd(ctx, name, name))(t)
		testutil.RequireResult(root.UserGrantRole(ctx, name, name))(t)
	}
	testutil.RequireResult(root.AuthEnable(ctx))(t)
	h.heavyToken = testutil.RequireResult(root.Authenticate(ctx, heavyUser, heavyUser))(t).Token
	h.lightCertificate = testutil.RequireResult(h.Certificates.IssueClient(lightUser))(t)
}

func (h *harness) newHeavyClient(t *testing.T, endpoint *cluster.Endpoint, options ...grpc.DialOption) *clientv3.Client {
	t.Helper()
	config := h.BuildClientConfig(endpoint.ClientAddress)
	config.Username, config.Password, config.DialOptions = heavyUser, heavyUser, append(config.DialOptions, options...)
	client := testutil.RequireResult(clientv3.New(config))(t)
	t.Cleanup(func() { client.Close() })
	return client
}

func retryUnderOverload(send func() error) (err error) {
	for err = rpctypes.ErrTooManyRequests; err == rpctypes.ErrTooManyRequests; { //nolint:errorlint // The client returns this value.
		err = send()
	}
	return err
}

// runCounted calls send for each index below count, and repeats a call that is refused for overload.
func (h *harness) runCounted(t *testing.T, count, concurrency int, send func(client *clientv3.Client, index int) error) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error {
			return retryUnderOverload(func() error { return send(h.heavyClients[index%len(h.heavyClients)], index) })
		})
	}
	testutil.RequireNoError(t, group.Wait())
}

const putsPerTxn = 100

// putKeyGroup writes putsPerTxn keys, at the indexes firstIndex + i*stride.
func putKeyGroup(ctx context.Context, client *clientv3.Client, firstIndex, stride int, value string, options ...clientv3.OpOption) error {
	_, err := client.Txn(ctx).Then(buildList(putsPerTxn, func(index int) clientv3.Op {
		return clientv3.OpPut(formatKey(firstIndex+index*stride), value, options...)
	})...).Commit()
	return err
}

// putKeys is putKeyGroup for count keys of 100 bytes.
func (h *harness) putKeys(t *testing.T, firstIndex, count, stride int, options ...clientv3.OpOption) {
	t.Helper()
	h.runCounted(t, count/putsPerTxn, 32, func(client *clientv3.Client, txnIndex int) error {
		return putKeyGroup(t.Context(), client, firstIndex+txnIndex*putsPerTxn*stride, stride, strings.Repeat("v", 100), options...)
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
var limitPattern = regexp.MustCompile(`too many requests|write cost limit|output memory limit|exceeds 1 GiB|database space exceeded|request is too large|too many operations|incomplete requests`)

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

func readPeakMiB(t *testing.T, process *cluster.Process) int {
	t.Helper()
	return int(testutil.RequireResult(testutil.RequireResult(procfs.NewProc(process.GetPID()))(t).NewStatus())(t).VmHWM >> 20)
}

func (h *harness) requireMemoryWithinLimit(t *testing.T) (description string) {
	t.Helper()
	replicaMiB, proxyMiB := 0, readPeakMiB(t, h.proxy.Process)
	for _, replica := range h.Replicas {
		replicaMiB = max(replicaMiB, readPeakMiB(t, replica.Process))
	}
	if description = fmt.Sprintf("replica %d MiB, proxy %d MiB", replicaMiB, proxyMiB); max(replicaMiB, proxyMiB) > *memoryLimitMiB {
		t.Errorf("peak resident memory is %s, expected at most %d", description, *memoryLimitMiB)
	}
	return description
}

// requireRestartWithinLimit kills and restarts all replicas, which must then agree on their keys.
func (h *harness) requireRestartWithinLimit(t *testing.T) {
	t.Helper()
	for _, replica := range h.Replicas {
		replica.Kill()
	}
	startTime := time.Now()
	h.StartAll()
	t.Logf("restart: %v, peak memory: %s", time.Since(startTime).Round(time.Millisecond), h.requireMemoryWithinLimit(t))
	cluster.WaitUntil(t, "equal hashes", func() error {
		first := new(clientv3.HashKVResponse)
		for index, replica := range h.Replicas {
			response, err := h.rootClients[index].HashKV(t.Context(), replica.ClientAddress, first.HashRevision)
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
