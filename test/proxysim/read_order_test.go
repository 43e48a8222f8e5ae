package proxysim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/transport/rpc"
)

// A read must decide the canceled puts of exactly its own keys, also through replicas that cannot wait for a write.
func TestRandomSeedsWithSeveralKeys(t *testing.T) {
	for index := range *seedCount / 2 {
		t.Run(fmt.Sprint(*firstSeed+index), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, *firstSeed+index)
			w.keyCount = maxKeyCount
			for _, r := range w.cluster.replicas {
				r.isPreviousRelease = w.drawChance(20)
			}
			runWorld(w)
		})
	}
}

func TestReadWaitsOnlyForWriteOfItsKeys(t *testing.T) {
	w := newWorld(t, 0)
	k := w.hosts[0].workers[0]
	k.tryConnect()
	k.startWrite(0)
	w.advanceTime(time.Second)
	// Only probes and renewals commit.
	w.cluster.capacity = 0
	put := k.startWrite(0)
	w.keyCount = maxKeyCount
	startRead := func(key int, end []byte) *call {
		request := &pb.RangeRequest{Key: k.host.formatKey(key), RangeEnd: end, Serializable: true}
		read := &call{kind: serializableKind, keys: []int{key}}
		return k.startCall(read, rpc.NewMethod(pb.KV_Range_FullMethodName), request, 0)
	}
	end := k.host.formatKey(maxKeyCount)
	dependent := []*call{put, startRead(0, nil), startRead(0, end)}
	independent := []*call{startRead(1, nil), startRead(1, end)}
	checkCalls := func(calls []*call, isEndExpected bool) {
		for _, c := range calls {
			if c.hasEnded != isEndExpected || c.err != nil {
				t.Errorf("%v has ended: %t, with %v; expected %t, without an error", c, c.hasEnded, c.err, isEndExpected)
			}
		}
	}
	w.advanceTime(100 * time.Millisecond)
	checkCalls(independent, true)
	checkCalls(dependent, false)
	w.cluster.capacity = unlimitedCapacity
	w.advanceTime(100 * time.Millisecond)
	checkCalls(dependent, true)
}
