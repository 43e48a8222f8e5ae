package isolation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/internal/transport/grpcbridge"
	"quorate/test/cluster"
)

// buildRangeCompares returns 63 transactions of 64 compares, each of which visits every key.
func buildRangeCompares() []clientv3.Op {
	compares := buildList(64, func(int) clientv3.Cmp { return clientv3.Compare(clientv3.LeaseValue(keyPrefix), "!=", 1).WithPrefix() })
	return buildList(63, func(int) clientv3.Op { return clientv3.OpTxn(compares, nil, nil) })
}

func buildTxnSender(operations ...clientv3.Op) func(context.Context, *clientv3.Client, *rand.Rand) error {
	return func(ctx context.Context, client *clientv3.Client, _ *rand.Rand) error {
		_, err := client.Txn(ctx).Then(operations...).Commit()
		return err
	}
}

func requireRefusal(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one that contains %q", err, expectedText)
	}
}

// sendHTTP passes the body of a successful response to read.
func (h *harness) sendHTTP(ctx context.Context, method, url, body string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	if method == http.MethodPost {
		request.Header.Set("Authorization", h.heavyToken)
	}
	response, err := h.NewHTTPClient().Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		return errors.New(string(text))
	}
	return read(response.Body)
}

func (h *harness) readTimeSliceCounts(t *testing.T) (counts string) {
	t.Helper()
	for _, replica := range h.Replicas {
		testutil.RequireNoError(t, h.sendHTTP(t.Context(), http.MethodGet, replica.GetURL("/metrics"), "", func(body io.Reader) error {
			text, err := io.ReadAll(body)
			counts += string(regexp.MustCompile(`(?m)^quorate_large_read_time_slices_total( .*)`).FindSubmatch(text)[1])
			return err
		}))
	}
	return counts
}

func TestExpensiveRequests(t *testing.T) {
	h := startHarness(t)
	client := h.heavyClients[0]
	h.putKeys(t, 0, *keyCount, 1)
	h.runCounted(t, largeValueCount, 4, func(client *clientv3.Client, index int) error {
		_, err := client.Put(t.Context(), formatLargeKey(index), strings.Repeat("v", 1<<20))
		return err
	})
	copies := buildList(largeValueCount, func(index int) clientv3.Op {
		return clientv3.OpPut(formatLargeKey(index), "", clientv3.WithIgnoreValue())
	})

	h.runBesideLightClients(t, "copied values", func(t *testing.T) {
		requireRefusal(t, buildTxnSender(copies...)(t.Context(), client, nil), "write cost limit")
		h.runHeavyLoad(t, 64, buildTxnSender(copies...))
		h.runHeavyLoad(t, 64, buildTxnSender(copies[:7]...))
	})
	h.runBesideLightClients(t, "range compares in writes", func(t *testing.T) {
		send := buildTxnSender(append(buildRangeCompares(), clientv3.OpPut("refused", ""))...)
		requireRefusal(t, retryUnderOverload(func() error { return send(t.Context(), client, nil) }), "write cost limit")
		h.runHeavyLoad(t, 16, send)
		cluster.WaitForKeyCount(t, client, "refused", 0)
	})
	h.runBesideLightClients(t, "canceled range compares", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		counts := h.readTimeSliceCounts(t)
		for range 64 {
			go func() { _ = buildTxnSender(buildRangeCompares()...)(ctx, client, nil) }()
		}
		testutil.WaitUntil(t, "the compares run", func() bool { return h.readTimeSliceCounts(t) != counts })
		startTime := time.Now()
		testutil.RequireResult(h.rootClients[0].Get(t.Context(), keyPrefix, clientv3.WithPrefix(), clientv3.WithLimit(50_000)))(t)
		t.Logf("a list of 50,000 keys took %v", time.Since(startTime))
		cancel()
		testutil.WaitUntil(t, "the compares stop", func() bool {
			counts := h.readTimeSliceCounts(t)
			time.Sleep(100 * time.Millisecond)
			return h.readTimeSliceCounts(t) == counts
		})
	})
	h.runBesideLightClients(t, "JSON lists", func(t *testing.T) {
		// The keys are the base64 forms of keyPrefix and of its end.
		const list = `{"key":"ZGF0YS8=","range_end":"ZGF0YTA=","limit":%d}`
		var response struct {
			Responses []struct {
				Range struct{ Kvs []struct{ Key []byte } } `json:"response_range"`
			}
		}
		txn := `{"success":[{"request_range":` + fmt.Sprintf(list, 100_000) + `}]}`
		testutil.RequireNoError(t, h.sendHTTP(t.Context(), http.MethodPost, h.Replicas[0].GetURL("/v3/kv/txn"), txn, func(body io.Reader) error {
			return json.NewDecoder(body).Decode(&response)
		}))
		if kvs := response.Responses[0].Range.Kvs; len(kvs) != 100_000 || string(kvs[99_999].Key) != formatKey(99_999) {
			t.Fatalf("the list has %d keys, expected the first 100000", len(kvs))
		}
		h.runHeavyLoad(t, 16, func(ctx context.Context, _ *clientv3.Client, _ *rand.Rand) error {
			return h.sendHTTP(ctx, http.MethodPost, h.Replicas[0].GetURL("/v3/kv/range"), fmt.Sprintf(list, 1_000_000), func(body io.Reader) error {
				_, err := io.Copy(io.Discard, body)
				return err
			})
		})
	})
	h.runBesideLightClients(t, "proxied lists", func(t *testing.T) {
		list := testutil.RequireResult(proto.Marshal(&pb.RangeRequest{Key: []byte(keyPrefix), RangeEnd: []byte(formatKey(1_000_000))}))(t)
		h.runHeavyLoad(t, min(*keyCount/15_000, 64), func(ctx context.Context, _ *clientv3.Client, _ *rand.Rand) error {
			return h.proxiedClient.ActiveConnection().Invoke(ctx, pb.KV_Range_FullMethodName, &list, new([]byte),
				grpc.ForceCodec(grpcbridge.RawCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32))
		})
	})
	h.runBesideLightClients(t, "proxied scans", func(t *testing.T) {
		h.runHeavyLoad(t, min(*keyCount/64, 15_000), func(ctx context.Context, _ *clientv3.Client, random *rand.Rand) error {
			const scannedCount = 400
			start := random.IntN(*keyCount - scannedCount)
			_, err := h.proxiedClient.Get(ctx, formatKey(start), clientv3.WithRange(formatKey(start+scannedCount)), clientv3.WithMinModRev(1<<40))
			return err
		})
	})
	h.runBesideLightClients(t, "large values", func(t *testing.T) {
		value := make([]byte, 500_000)
		testutil.RequireResult(rand.NewChaCha8([32]byte{}).Read(value))(t)
		h.runHeavyLoad(t, 64, func(ctx context.Context, client *clientv3.Client, random *rand.Rand) error {
			_, err := pb.NewKVClient(client.ActiveConnection()).Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, "value/", random.IntN(20)), Value: value})
			return err
		})
	})
	h.runBesideLightClients(t, "elections", func(t *testing.T) {
		// The large values are under the name.
		name, election := []byte("large"), v3electionpb.NewElectionClient(client.ActiveConnection())
		root := h.rootClients[0]
		leader := &v3electionpb.CampaignRequest{Name: name, Lease: int64(testutil.RequireResult(root.Grant(t.Context(), 3600))(t).ID)}
		testutil.RequireResult(v3electionpb.NewElectionClient(root.ActiveConnection()).Campaign(t.Context(), leader))(t)
		h.runCounted(t, 300, 300, func(*clientv3.Client, int) error {
			_, err := v3electionpb.NewElectionClient(h.proxiedClient.ActiveConnection()).Leader(t.Context(), &v3electionpb.LeaderRequest{Name: name})
			return rpctypes.Error(err)
		})
		value := make([]byte, 1<<20)
		h.runHeavyLoad(t, min(*keyCount/640, 1500), func(ctx context.Context, _ *clientv3.Client, _ *rand.Rand) error {
			lease, err := client.Grant(ctx, 3600)
			if err == nil {
				_, err = election.Campaign(ctx, &v3electionpb.CampaignRequest{Name: name, Lease: int64(lease.ID), Value: value})
			}
			return err
		})
	})
	h.runBesideLightClients(t, "lease lists", func(t *testing.T) {
		h.runCounted(t, min(*keyCount/16, 60_000), 256, func(client *clientv3.Client, _ int) error {
			_, err := client.Grant(t.Context(), 3600)
			return err
		})
		h.runHeavyLoad(t, 2000, func(ctx context.Context, client *clientv3.Client, _ *rand.Rand) error {
			_, err := client.Leases(ctx)
			return err
		})
	})
	h.runBesideLightClients(t, "lock waiters", func(t *testing.T) {
		waiterCount := min(*keyCount/24, 10_000)
		h.runCounted(t, waiterCount, waiterCount, func(_ *clientv3.Client, index int) error {
			// This is the first request of concurrency.Mutex.
			key := fmt.Sprint("lock/", index)
			_, err := client.Txn(t.Context()).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
				Then(clientv3.OpPut(key, ""), clientv3.OpGet("lock/", clientv3.WithFirstCreate()...)).Commit()
			if err != nil {
				return fmt.Errorf("waiter %d: %w", index, err)
			}
			return nil
		})
	})
	h.runBesideLightClients(t, "full leases", func(t *testing.T) {
		stride := *keyCount / fsm.MaxLeaseKeyCount
		leaseIDs := buildList(min(stride, 5), func(index int) clientv3.LeaseID {
			id := testutil.RequireResult(client.Grant(t.Context(), 3600))(t).ID
			h.putKeys(t, index, fsm.MaxLeaseKeyCount, stride, clientv3.WithLease(id))
			return id
		})
		_, err := client.Put(t.Context(), "refused", "", clientv3.WithLease(leaseIDs[0]))
		requireRefusal(t, err, "limit of 50000 keys")
		h.runCounted(t, len(leaseIDs), len(leaseIDs), func(client *clientv3.Client, index int) error {
			_, err := client.Revoke(t.Context(), leaseIDs[index])
			return err
		})
	})
	for _, deletesRanges := range []bool{false, true} {
		h.runBesideLightClients(t, fmt.Sprint("random, deletesRanges=", deletesRanges), func(t *testing.T) {
			sendRequest := func(ctx context.Context, client *clientv3.Client, random *rand.Rand) error {
				return generator{random, deletesRanges, h.rootClients[0]}.sendRequest(ctx, client)
			}
			testutil.WaitUntil(t, "a random request succeeds", func() bool { return h.runHeavyLoad(t, 16, sendRequest)["ok"] > 0 })
		})
	}
	h.requireRestartWithinLimit(t)
}

func TestMassExpiry(t *testing.T) {
	const grantTime = 25 * time.Microsecond
	h := startHarness(t)
	client, dueTime := h.rootClients[0], time.Now().Add(2*time.Second+time.Duration(*dueLeaseCount)*grantTime)
	h.runCounted(t, *dueLeaseCount, 1024, func(client *clientv3.Client, _ int) error {
		_, err := client.Grant(t.Context(), int64(time.Until(dueTime)/time.Second))
		return err
	})
	time.Sleep(time.Until(dueTime) - 2*time.Second)
	h.runBesideLightClients(t, "unrelated lease", func(t *testing.T) {
		startTime := time.Now()
		lease := testutil.RequireResult(client.Grant(t.Context(), 2))(t)
		_, err := client.Put(t.Context(), "unrelated", "", clientv3.WithLease(lease.ID))
		if hasExpired := errors.Is(err, rpctypes.ErrLeaseNotFound) && time.Since(startTime) >= 2*time.Second; !hasExpired {
			testutil.RequireNoError(t, err)
		}
		cluster.WaitForKeyCount(t, client, "unrelated", 0)
		t.Logf("the lease expired %v late", time.Since(startTime)-2*time.Second)
	})
}
