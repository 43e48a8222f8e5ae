package watchsim

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/service/watch"
	"quorate/internal/testutil"
)

func TestSeveralLargeDeletesDelayNoUnrelatedWatch(t *testing.T) {
	t.Parallel()
	t.Run("stream of a replica", pendingDeletesCase{deleteCount: 40, watchesPerDelete: 30, sharesStream: true}.checkDelivery)
	t.Run("stream of a proxy", pendingDeletesCase{tierCount: 1, deleteCount: 3, watchesPerDelete: 30, sharesStream: true}.checkDelivery)
	t.Run("31 deletes", pendingDeletesCase{tierCount: 2, deleteCount: 31, watchesPerDelete: 30, sharesStream: true}.checkDelivery)
	t.Run("feed of a rack proxy", pendingDeletesCase{tierCount: 2, deleteCount: 8, watchesPerDelete: 100}.checkDelivery)
	t.Run("fetches of a proxy", pendingDeletesCase{tierCount: 1, deleteCount: 10, watchesPerDelete: 1000}.checkDelivery)
}

func TestKnownIssueManyLargeDeletesDelayWatchOfProxy(t *testing.T) {
	testutil.ExpectFailure(t)
	pendingDeletesCase{tierCount: 1, deleteCount: 32, watchesPerDelete: 1, sharesStream: true}.checkDelivery(t)
}

type pendingDeletesCase struct {
	tierCount, deleteCount, watchesPerDelete int
	// sharesStream puts all watches on one stream.
	sharesStream bool
}

// checkDelivery expects an unrelated event that needs a fetch while the deletions are pending, and their events afterwards.
func (c pendingDeletesCase) checkDelivery(t *testing.T) {
	const keysPerDelete, valueBytes = 1100, 300 << 10
	w := newWorld(t, 1, watch.Limits{})
	r := w.addReplica()
	target := r.node
	for range c.tierCount {
		target = w.addProxy(0, target).node
	}
	stream := w.openClient(target, "", defaultWindowBytes)
	unrelated := stream.createWatch(&pb.WatchCreateRequest{Key: []byte("config")})
	var deletedWatches []*clientWatch
	for index := range c.deleteCount {
		keys := listKeys(fmt.Sprintf("jobs/%d/", index), keysPerDelete)
		w.putKeys(1, keys...)
		w.settleWork()
		for _, key := range keys[:c.watchesPerDelete] {
			if !c.sharesStream {
				stream = w.openClient(target, "", defaultWindowBytes)
			}
			deletedWatches = append(deletedWatches, stream.createWatch(&pb.WatchCreateRequest{Key: []byte(key)}))
		}
		w.settleWork()
	}
	r.defersMaintenance = true
	for index := range c.deleteCount {
		w.deleteRange(fmt.Sprintf("jobs/%d/", index), fmt.Sprintf("jobs/%d0", index))
		w.settleWork()
	}
	w.putKeys(valueBytes, "config")
	w.settleWork()
	unrelated.expectOpen(t, 1)
	r.defersMaintenance = false
	w.settleWork()
	for _, open := range deletedWatches {
		open.expectOpen(t, 1)
	}
}
