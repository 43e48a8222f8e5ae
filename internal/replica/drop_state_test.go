package replica

import (
	"runtime"
	"testing"
	"weak"

	"quorate/internal/testutil"
)

func TestDroppedStateIsCollectedWhileReplicaIsReachable(t *testing.T) {
	r := startReplica(t, newTestConfig())
	for range 8 {
		r.proposePuts(1, PriorityNormal, 1, 1<<20)
		r.stepUntilIdle()
	}
	var chunks []weak.Pointer[byte]
	for _, chunk := range r.apply.captureState().buildSnapshot().Image.Chunks {
		if len(chunk) > 0 {
			chunks = append(chunks, weak.Make(&chunk[0]))
		}
	}
	if len(chunks) == 0 {
		t.Fatal("the state has no chunk")
	}
	testutil.RequireNoError(t, r.Close())
	testutil.RequireNoError(t, r.DropState())
	testutil.WaitUntil(t, "every chunk is collected", func() bool {
		runtime.GC()
		for _, chunk := range chunks {
			if chunk.Value() != nil {
				return false
			}
		}
		return true
	})
	runtime.KeepAlive(r)
}
