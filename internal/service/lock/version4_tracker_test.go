package lock

import (
	"maps"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"pgregory.net/rapid"
)

// TestTrackerWakesExactlyTheDecidedWaiters compares a tracker that lags by any amount, and
// is reset at any time, with a search of the full state at the tracker's revision.
func TestTrackerWakesExactlyTheDecidedWaiters(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// states[r] holds the keys at revision r, and events[r] leads to it.
		states, events := []map[string]*mvccpb.KeyValue{{}}, []*mvccpb.Event{nil}
		subject := &tracker{waiters: map[string][]*trackedCall{}}
		var waiters []*trackedCall
		trackedRevision := -1
		drawKey := func() string { return rapid.SampledFrom([]string{"n/1", "n/2", "n/3", "n/4"}).Draw(t, "key") }
		requireNoError := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"enqueue": func(*rapid.T) {
				state, revision, key := maps.Clone(states[len(states)-1]), int64(len(states)), drawKey()
				keyValue := &mvccpb.KeyValue{Key: []byte(key), CreateRevision: revision, ModRevision: revision, Lease: int64(key[2] - '0')}
				if previous := state[key]; previous != nil {
					keyValue.CreateRevision = previous.CreateRevision
				}
				state[key] = keyValue
				states, events = append(states, state), append(events, &mvccpb.Event{Kv: keyValue})
				waiters = append(waiters, newTrackedCall(key, keyValue.CreateRevision, revision))
				subject.addWaiter(waiters[len(waiters)-1])
			},
			"delete": func(*rapid.T) {
				state, key := maps.Clone(states[len(states)-1]), drawKey()
				delete(state, key)
				events = append(events, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(key), ModRevision: int64(len(states))}})
				states = append(states, state)
			},
			"deliver": func(*rapid.T) {
				if trackedRevision >= 0 && trackedRevision+1 < len(events) {
					trackedRevision++
					requireNoError(subject.applyRevision(&etcdserverpb.ResponseHeader{}, events[trackedRevision:trackedRevision+1]))
				}
			},
			"reset": func(*rapid.T) {
				trackedRevision = len(states) - 1
				requireNoError(subject.resetQueue(newQueue("n", &etcdserverpb.RangeResponse{
					Header: &etcdserverpb.ResponseHeader{Revision: int64(trackedRevision)},
					Kvs:    slices.Collect(maps.Values(states[trackedRevision])),
				})))
			},
			"": func(t *rapid.T) {
				for _, w := range waiters {
					isExpected := int64(trackedRevision) >= w.modRevision && isDecidedIn(states[trackedRevision], w)
					if isWoken := !slices.Contains(subject.waiters[w.key], w); isWoken != isExpected {
						t.Fatalf("at revision %d, isWoken of %+v is %t, expected %t", trackedRevision, w, isWoken, isExpected)
					}
				}
			},
		})
	})
}

func isDecidedIn(state map[string]*mvccpb.KeyValue, w *trackedCall) bool {
	if state[w.key].GetModRevision() != w.modRevision {
		return true
	}
	for _, other := range state {
		if other.CreateRevision < w.createRevision {
			return false
		}
	}
	return true
}

func TestGroupKeys(t *testing.T) {
	states := groupKeys([]*mvccpb.KeyValue{
		{Key: []byte("job/a"), Lease: 10, CreateRevision: 5},
		{Key: []byte("job/b"), Lease: 11, CreateRevision: 4},
		{Key: []byte("plain")},
		{Key: []byte("try/a"), Lease: 12, CreateRevision: 6},
	})
	if len(states) != 2 || string(states[0].Name) != "job" || states[0].Holder.Lease != 11 || len(states[0].Waiters) != 1 ||
		string(states[1].Name) != "try/a" || states[1].IsQueued {
		t.Fatalf("states are %v, expected the queue job held by lease 11, and the key try/a", states)
	}
}
