package fsm

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/testutil"
)

const lockTestTTLSeconds = 10

// newLockMachine returns a machine at VersionCoordination with the leases 1 to 5.
func newLockMachine(t testing.TB) *testMachine {
	m := newTestMachine(t)
	m.RaiseVersion(VersionCoordination)
	for leaseID := int64(1); leaseID <= 5; leaseID++ {
		m.applyRequest(&pb.LeaseGrantRequest{ID: leaseID, TTL: lockTestTTLSeconds})
	}
	return m
}

func buildAcquire(name string, leaseID int64) *coordinationpb.AcquireRequest {
	return &coordinationpb.AcquireRequest{
		Name: []byte(name), Lease: leaseID, Epoch: 1, Value: []byte("owner"), ChecksLossRevision: true,
	}
}

func buildRelease(contender *coordinationpb.Contender) *coordinationpb.ReleaseRequest {
	return &coordinationpb.ReleaseRequest{Key: contender.Key, Lease: contender.Lease, Epoch: 1, Token: contender.Token}
}

func (m *testMachine) acquireLock(name string, leaseID int64) *coordinationpb.Contender {
	m.t.Helper()
	return decodeResponse[coordinationpb.AcquireResponse](m.t, m.applyRequest(buildAcquire(name, leaseID))).Contender
}

func (m *testMachine) releaseLock(request *coordinationpb.ReleaseRequest) *coordinationpb.ReleaseResponse {
	m.t.Helper()
	return decodeResponse[coordinationpb.ReleaseResponse](m.t, m.applyRequest(request))
}

func (m *testMachine) renewLease(leaseID int64) *coordinationpb.RenewResponse {
	m.t.Helper()
	return decodeResponse[coordinationpb.RenewResponse](m.t, m.applyRequest(&pb.LeaseKeepAliveRequest{ID: leaseID}))
}

// requireFailure checks that request fails with the expected reason and changes nothing.
func (m *testMachine) requireFailure(request proto.Message, expected coordinationpb.Failure_Reason) {
	m.t.Helper()
	var result Result
	hash := m.GetHash()
	m.Apply(m.buildCommand(request), &result)
	if actual := coordinationpb.GetFailure(result.Err).GetReason(); actual != expected {
		m.t.Fatalf("apply %v: error is %v with reason %v, expected %v", request, result.Err, actual, expected)
	}
	if m.GetHash() != hash {
		m.t.Fatalf("the failed request %v changed the state", request)
	}
}

func (m *testMachine) readContenderPage(
	request *coordinationpb.ListContendersRequest,
) (*coordinationpb.ListContendersResponse, error) {
	m.t.Helper()
	data, err := m.NewQuery().ReadContenders(&QueryOptions{Identity: m.caller, Budget: UnlimitedBudget}, request)
	return decodeResponse[coordinationpb.ListContendersResponse](m.t, data), err
}

// listContenders reads all pages of request.
func (m *testMachine) listContenders(request *coordinationpb.ListContendersRequest) (all []*coordinationpb.Contender) {
	m.t.Helper()
	request = proto.CloneOf(request)
	for {
		page := testutil.RequireResult(m.readContenderPage(request))(m.t)
		all = append(all, page.Contenders...)
		request.PageToken = page.NextPageToken
		if len(request.PageToken) == 0 {
			return all
		}
	}
}

// formatContenders returns the key and the state of each contender, as in "a/1:granted a/2:waiting".
func formatContenders(contenders []*coordinationpb.Contender) string {
	var parts []string
	for _, contender := range contenders {
		state := strings.ToLower(strings.TrimPrefix(contender.State.String(), "CONTENDER_STATE_"))
		parts = append(parts, fmt.Sprintf("%s:%s", contender.Key, state))
	}
	return strings.Join(parts, " ")
}

func (m *testMachine) requireQueue(name, expected string) {
	m.t.Helper()
	actual := formatContenders(m.listContenders(&coordinationpb.ListContendersRequest{Name: []byte(name)}))
	if actual != expected {
		m.t.Fatalf("the queue of %q is %q, expected %q", name, actual, expected)
	}
}

// buildTryLock returns the transaction that takes the key name with leaseID if it is absent, and reads it otherwise.
func buildTryLock(name string, leaseID int64) *pb.TxnRequest {
	request := buildTxn(buildPut(name, leaseID))
	request.Compare = []*pb.Compare{{Key: []byte(name), Target: pb.Compare_CREATE}}
	request.Failure = buildTxn(&pb.RangeRequest{Key: []byte(name)}).Success
	return request
}

func buildDelete(key, end string) *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
}

func buildBreak(holder *coordinationpb.Contender) *coordinationpb.BreakRequest {
	return &coordinationpb.BreakRequest{Name: coord.ParseName(holder.Key), Token: holder.Token}
}

func buildTransfer(contender *coordinationpb.Contender, newLeaseID int64) *coordinationpb.TransferRequest {
	return &coordinationpb.TransferRequest{
		Key: contender.Key, Lease: contender.Lease, Epoch: 1, Token: contender.Token, NewLease: newLeaseID,
	}
}

func buildProclaim(contender *coordinationpb.Contender, value string) *coordinationpb.ProclaimRequest {
	return &coordinationpb.ProclaimRequest{
		Key: contender.Key, Lease: contender.Lease, Epoch: 1, Token: contender.Token, Value: []byte(value),
	}
}

func (m *testMachine) breakLock(request *coordinationpb.BreakRequest) *coordinationpb.BreakResponse {
	m.t.Helper()
	return decodeResponse[coordinationpb.BreakResponse](m.t, m.applyRequest(request))
}

func (m *testMachine) readRecord(key string) kv.KeyValue { return m.store.GetUncommitted([]byte(key)) }

func (m *testMachine) requireAbsent(key string) {
	m.t.Helper()
	if record := m.readRecord(key); record.Version != 0 {
		m.t.Fatalf("key %q has the value %q, expected it to be absent", key, record.Value)
	}
}

// listEvents returns the events after revision, counting from it, as in "1:put a/1 2:delete a".
func (m *testMachine) listEvents(revision int64) string {
	var parts []string
	includeDeletion := func(_, _ []byte) bool { return true }
	err := m.store.ReadHistory(revision+1, m.store.GetRevision(), includeDeletion, func(event *kv.Event) bool {
		operation := map[bool]string{false: "put", true: "delete"}[event.IsDelete]
		parts = append(parts, fmt.Sprintf("%d:%s %s", event.ModRevision-revision, operation, event.Key))
		return true
	})
	if err != nil {
		m.t.Fatal(err)
	}
	return strings.Join(parts, " ")
}

// requireEvents applies request and checks its events, whose revisions count from 1.
func (m *testMachine) requireEvents(request proto.Message, expected string) {
	m.t.Helper()
	revision := m.store.GetRevision()
	m.applyRequest(request)
	if actual := m.listEvents(revision); actual != expected {
		m.t.Fatalf("the events of %v are %q, expected %q", request, actual, expected)
	}
}

func requireEqual[Value comparable](t testing.TB, description string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", description, actual, expected)
	}
}
