package fault

import (
	"context"
	"errors"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/bench/driver"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func newTimeoutContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*cluster.Timeout)
	t.Cleanup(cancel)
	return ctx
}

func (h *harness) openWatch(endpoint *cluster.Endpoint, key string, startRevision int64) etcdserverpb.Watch_WatchClient {
	t := h.t
	stream, err := etcdserverpb.NewWatchClient(h.newWorkerClient(endpoint).ActiveConnection()).Watch(newTimeoutContext(t))
	testutil.RequireNoError(t, err)
	create := &etcdserverpb.WatchCreateRequest{Key: []byte(key), StartRevision: startRevision}
	testutil.RequireNoError(t, stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: create}}))
	if response := testutil.RequireResult(stream.Recv())(t); response.Canceled {
		t.Fatalf("%s refused the watch of %q: %s", endpoint.Name, key, response.CancelReason)
	}
	return stream
}

// receiveVersions reads consecutive versions of one key after version, until lastVersion or a cut-off.
func receiveVersions(t testing.TB, stream etcdserverpb.Watch_WatchClient, version, lastVersion int64) (reachedVersion, compactRevision int64) {
	for version < lastVersion {
		response, err := stream.Recv()
		testutil.RequireNoError(t, err)
		if response.Canceled {
			if response.CompactRevision <= 0 || response.CancelReason == "" {
				t.Fatalf("the cut-off %v is not explicit", response)
			}
			return version, response.CompactRevision
		}
		for _, event := range response.Events {
			if version++; event.Kv.Version != version {
				t.Fatalf("received version %d, expected %d", event.Kv.Version, version)
			}
		}
	}
	return version, 0
}

// The recorded watchers run beside the stalled ones, and must miss nothing.
func TestStalledWatchersAreCutOffAndResume(t *testing.T) {
	runScenario(t, func(h *harness) {
		// The values exceed the largest flow-control window of grpc-go, 16 MiB.
		const key, versionCount, valueBytes = driver.KeyPrefix + "stalled", 96, 256 << 10
		replicas := h.shuffleReplicas(0)
		endpoints := []*cluster.Endpoint{&replicas[1].Endpoint, h.proxy}
		var streams []etcdserverpb.Watch_WatchClient
		for _, endpoint := range endpoints {
			streams = append(streams, h.openWatch(endpoint, key, 0))
		}
		for range versionCount {
			cluster.WaitUntil(h.t, "a large value is written", func() error { return putValue(h.client, key, strings.Repeat("v", valueBytes)) })
		}
		for _, endpoint := range endpoints {
			cluster.WaitUntil(h.t, endpoint.Name+" cuts off a watcher", func() error { return h.checkCutOffMetric(endpoint) })
		}
		h.killAndRestart(0, replicas[0])
		for index, stream := range streams {
			version, compactRevision := receiveVersions(h.t, stream, 0, versionCount)
			if compactRevision == 0 {
				h.t.Fatalf("the stalled watcher of %s was not cut off", endpoints[index].Name)
			}
			resumed := h.openWatch(endpoints[1-index], key, compactRevision)
			if version, _ = receiveVersions(h.t, resumed, version, versionCount); version != versionCount {
				h.t.Errorf("the resumed watcher ended at version %d, expected %d", version, versionCount)
			}
		}
	})
}

func (h *harness) checkCutOffMetric(endpoint *cluster.Endpoint) error {
	response, err := h.NewHTTPClient().Get(endpoint.GetURL("/metrics"))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if !regexp.MustCompile(`reason="resync"} [1-9]`).Match(metrics) {
		return errors.Join(err, errors.New("the resync counter is 0"))
	}
	return nil
}

// A client that can still reach a cut-off replica must be told to leave it, or it would wait in silence and lose its lease.
func TestStreamsOnCutOffReplicaEnd(t *testing.T) {
	runScenario(t, func(h *harness) {
		const ttlSeconds = 10
		ctx := newTimeoutContext(h.t)
		targets := h.shuffleReplicas(0)[:2]
		var lostLeases []chan struct{}
		var watches []etcdserverpb.Watch_WatchClient
		for _, target := range targets {
			watches = append(watches, h.openWatch(&target.Endpoint, driver.KeyPrefix+"idle", 0))
			// The stock client opens its keepalive stream on the target, and only then learns of the other replicas.
			client := target.NewClient()
			lease, err := client.Grant(ctx, ttlSeconds)
			testutil.RequireNoError(h.t, err)
			renewals, err := client.KeepAlive(ctx, lease.ID)
			testutil.RequireNoError(h.t, err)
			<-renewals
			client.SetEndpoints(h.GetEndpoints()...)
			isLost := make(chan struct{})
			lostLeases = append(lostLeases, isLost)
			go func() {
				for range renewals {
				}
				close(isLost)
			}()
		}

		h.logStep("isolate %s", formatNames(targets))
		h.network.cutLinks(listLinksBetween(targets, h.ListReplicasExcept(targets...))...)
		endIsolation := h.beginIsolation(targets...)
		h.holdFault((ttlSeconds+2)*time.Second, targets...)
		for index, target := range targets {
			if _, err := watches[index].Recv(); status.Code(err) != codes.Unavailable {
				h.t.Errorf("the watch stream on %s ended with %v, expected Unavailable", target.Name, err)
			}
			select {
			case <-lostLeases[index]:
				h.t.Errorf("the stock client lost the lease that it renewed on %s", target.Name)
			default:
			}
		}
		endIsolation()
	})
}
