package fsm

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
)

func TestStreamedPointReadHasOneVersion(t *testing.T) {
	m, key := newTestMachine(t), bytes.Repeat([]byte("k"), 1000)
	m.applyRequest(&pb.PutRequest{Key: key, Value: []byte("short")})
	evaluate := func(q *Query, b Budget) ([]byte, error) {
		return q.ReadRange(&QueryOptions{Budget: b}, m.decodeRange(&pb.RangeRequest{Key: key}))
	}
	expected, query := testutil.RequireResult(evaluate(m.NewQuery(), UnlimitedBudget))(t), m.NewQuery()
	defer query.ReleaseResponse()
	totalBytes := testutil.RequireResult(query.MeasureResponse(evaluate, UnlimitedBudget, 100))(t)
	m.applyRequest(&pb.PutRequest{Key: key, Value: []byte("a longer value")})
	var actual []byte
	testutil.RequireNoError(t, query.StreamResponse(evaluate, UnlimitedBudget, func(part []byte) error {
		actual = append(actual, part...)
		return nil
	}))
	if !bytes.Equal(actual, expected) || totalBytes != len(expected) {
		t.Fatalf("the response has %d bytes and was measured at %d, expected the %d of the first version", len(actual), totalBytes, len(expected))
	}
}
