package watchsim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
)

// The model compares each event, and so its contender's state.
func TestGrantOvertakesPacingAtEachTier(t *testing.T) {
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		client := w.openClient(target, "", defaultWindowBytes)
		busy := client.createWatch(newPrefixRequest("busy/"))
		revision := w.putContenders(kv.ContenderWaiting, 1, "lock/1")
		waiter := client.createWatch(&pb.WatchCreateRequest{Key: []byte("lock/1"), StartRevision: revision})
		w.settleWork()
		const stepCount, keyCount = 200, 20
		for range stepCount {
			w.runFor(time.Millisecond)
			w.putContenders(kv.ContenderWaiting, 1, listKeys("busy/", keyCount)...)
		}
		w.runFor(0)
		if busy.eventCount == stepCount*keyCount {
			t.Fatal("no event is delayed, expected paced rounds")
		}
		for index, state := range []kv.ContenderState{kv.ContenderGranted, kv.ContenderBroken} {
			w.putContenders(state, 1, "lock/1")
			w.runFor(0)
			waiter.expectOpen(t, 2+index)
			busy.expectOpen(t, stepCount*keyCount)
		}
	})
}
