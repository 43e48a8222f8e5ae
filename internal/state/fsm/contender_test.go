package fsm

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func (m *testMachine) requireContenders(expected ...string) {
	m.t.Helper()
	request := &pb.RangeRequest{Key: []byte("n/"), RangeEnd: []byte("n0")}
	request.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, wire.KeySelectionField, protowire.VarintType), byte(wire.SelectContenders)))
	var actual []string
	for _, keyValue := range testutil.RequireResult(m.readRange(request, inlineWriteBudget))(m.t).Kvs {
		if actual = append(actual, string(keyValue.Key)); keyValue.Version < 1 || keyValue.Version > 4 {
			m.t.Errorf("the version of %v is not its number of puts", keyValue)
		}
	}
	if !slices.Equal(actual, expected) {
		m.t.Errorf("at cluster version %d the contenders are %q, expected %q", m.GetVersion(), actual, expected)
	}
}

func TestContenderIsDecidedAtCreationFromVersion4(t *testing.T) {
	for version, expected := range map[Version][]string{Version3: {"n/3", "n/4"}, Version4: {"n/1", "n/2", "n/4"}} {
		m := newTestMachine(t)
		m.RaiseVersion(version)
		for id := range int64(5) {
			m.applyRequest(&pb.LeaseGrantRequest{ID: id + 1, TTL: 10})
		}
		for key, leaseIDs := range map[string][]int64{"n/1": {1, 2, 2}, "n/2": {2, 0}, "n/3": {0, 3, 3}, "n/4": {4, 0, 1, 4}, "n/nested/1": {1, 2}, "n/5": {5, 1}} {
			for _, leaseID := range leaseIDs {
				m.applyRequest(buildPut(key, leaseID))
			}
		}
		m.applyRequest(&pb.DeleteRangeRequest{Key: []byte("n/5")})
		m.applyRequest(buildPut("n/5", 1))
		m.requireContenders(expected...)
		m.restoreCopy().requireContenders(expected...)
	}
}

func TestKnownIssueContenderThatMovedBeforeFinalizeIsIgnored(t *testing.T) {
	testutil.ExpectFailure(t)
	m := newTestMachine(t)
	m.RaiseVersion(Version3)
	for _, leaseID := range []int64{1, 2} {
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: 10})
		m.applyRequest(buildPut("n/1", leaseID))
	}
	m.RaiseVersion(Version4)
	m.requireContenders("n/1")
}
