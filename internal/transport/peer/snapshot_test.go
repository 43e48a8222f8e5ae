package peer

import (
	"testing"

	"quorate/internal/kv"
	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
	"quorate/internal/testutil"
)

func TestSnapshotReachesPeerThatAcceptsNoConnection(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, func(t *testing.T, useTLS bool) {
		receiver, sender := startPair(t, useTLS, nil)
		testutil.RequireNoError(t, receiver.listener.Close())
		sent := &snapshot.Snapshot{Position: raft.Position{Index: 9, Term: 2}, Membership: raft.Membership{sender.member}, Image: kv.Image{Metadata: []byte("metadata")}}
		results := make(chan error)
		sender.SendSnapshot(receiver.member.ID, []byte("header"), snapshot.NewOutgoing(sent), func(err error) { results <- err })
		testutil.RequireNoError(t, <-results)
		if received := receiver.getState().snapshots; len(received) != 1 || received[0].Position != sent.Position {
			t.Fatalf("receiver has the snapshots %+v, expected one at %+v", received, sent.Position)
		}
	})
}
