package replica

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
)

func TestOpenAppliesLogAboveMaxRecoveredBytes(t *testing.T) {
	config := newTestConfig()
	config.WAL.MaxRecoveredBytes = 1
	r := startReplica(t, config)
	for round := range 3 {
		for index := range 300 {
			put := encodePut(t, &pb.PutRequest{Key: fmt.Append(nil, index), Value: fmt.Append(nil, round)})
			r.proposeGroup(newTestGroup().addCommands(1, PriorityNormal, 1, put))
			r.stepUntilIdle()
		}
		lastIndex, expectedHash := r.appliedIndex.Load(), r.GetMachine().GetHash()
		testutil.RequireNoError(t, r.Close())

		r = steppedReplica{testutil.RequireResult(Open(config))(t), t}
		// The WAL does not record that its last entry is committed.
		if appliedIndex := r.appliedIndex.Load(); appliedIndex != lastIndex-1 {
			t.Fatalf("Open applied the log up to index %d, expected %d", appliedIndex, lastIndex-1)
		}
		r.stepUntilAvailable()
		if hash := r.GetMachine().GetHash(); hash != expectedHash {
			t.Fatalf("state hash after restart %d is %x, expected %x", round, hash, expectedHash)
		}
	}
}
