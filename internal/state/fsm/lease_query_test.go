package fsm

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

// yieldFunc is a Scheduler that runs a function between the time slices of a read.
type yieldFunc func()

func (f yieldFunc) YieldCore() error      { f(); return nil }
func (yieldFunc) ReserveMemory(int) error { return nil }

func TestLeaseQueriesOmitKeysThatAreReclaimedMeanwhile(t *testing.T) {
	const leaseID, keyCount = 7, 50_000
	for name, readKeys := range map[string]func(*Query, *QueryOptions) [][]byte{
		"TimeToLive": func(query *Query, options *QueryOptions) [][]byte {
			return decodeResponse[pb.LeaseTimeToLiveResponse](t, testutil.RequireResult(query.ReadTimeToLive(options, leaseID, true))(t)).Keys
		},
		"LeasedKeys": func(query *Query, options *QueryOptions) (keys [][]byte) {
			response := testutil.RequireResult(query.ReadLeasedKeys(options, &wire.RangeRequest{Key: []byte{0}, End: []byte{0}}))(t)
			for _, keyValue := range decodeResponse[pb.RangeResponse](t, response).Kvs {
				keys = append(keys, keyValue.Key)
			}
			return keys
		},
	} {
		m := newTestMachine(t)
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: 100})
		for index := range keyCount {
			// The tombstones of these keys fill whole slabs.
			m.applyRequest(&pb.PutRequest{Key: fmt.Appendf(nil, "deleted/%0100d", index), Lease: leaseID})
		}
		m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("deleted/"), RangeEnd: []byte("deleted0")})
		m.applyRequest(buildPut("kept", leaseID))
		m.applyRequest(&pb.CompactionRequest{Revision: m.GetStore().GetRevision()})
		createdCount := 0
		reclaimAndReuseIDs := func() {
			for m.ReclaimMemory() {
			}
			for range 10 {
				createdCount++
				m.applyRequest(buildPut(fmt.Sprint("created/", createdCount), leaseID))
			}
		}
		keys := readKeys(m.NewQuery(), &QueryOptions{Budget: Budget{KeyCount: 100, ResponseBytes: 1 << 20, Scheduler: yieldFunc(reclaimAndReuseIDs)}})
		if createdCount == 0 || len(keys) != 1 || string(keys[0]) != "kept" {
			t.Errorf("%s: keys are %q after %d concurrent puts, expected only \"kept\"", name, keys, createdCount)
		}
	}
}

func TestRestoreReplacesLeasesAndLogTimeAtomically(t *testing.T) {
	const leaseID, ttlSeconds, restoreCount = 7, 100, 1000
	source := newTestMachine(t)
	source.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: ttlSeconds})
	m := source.restoreCopy()
	var images []kv.Image
	for range restoreCount {
		source.setLogTime(source.GetLogTime() + time.Minute)
		source.applyRequest(&pb.LeaseKeepAliveRequest{ID: leaseID})
		images = append(images, source.Capture().BuildImage())
	}
	var isFinished atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isFinished.Store(true)
	readers.Go(func() {
		for !isFinished.Load() {
			const remainingField = 3
			response, err := m.NewQuery().ReadTimeToLive(&QueryOptions{Budget: UnlimitedBudget}, leaseID, false)
			if remainingSeconds, _ := wire.DecodeInt(response, remainingField); err == nil && remainingSeconds > ttlSeconds {
				t.Errorf("the remaining TTL is %d s, expected at most %d s", remainingSeconds, ttlSeconds)
				return
			}
		}
	})
	for _, image := range images {
		testutil.RequireNoError(t, m.Restore(image))
	}
}
