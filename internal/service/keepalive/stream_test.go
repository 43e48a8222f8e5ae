package keepalive

import (
	"slices"
	"strconv"
	"testing"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// streamFixture is the transport and the Renewer of its Stream. A response is the ordinal of its renewal, as text.
type streamFixture struct {
	rpc.ServerStream
	stream     Stream
	flushQueue rpc.FlushQueue
	ordinals   []uint64
	responses  []string
}

func newStreamFixture() *streamFixture {
	f := &streamFixture{}
	f.stream.Transport = f
	f.stream.Renewer = f
	return f
}

func (*streamFixture) IsWritable() bool { return true }

func (f *streamFixture) Send(_ *rpc.FlushQueue, parts ...[]byte) {
	f.responses = append(f.responses, string(parts[0]))
}

func (f *streamFixture) StartRenewalLocked(_ *rpc.FlushQueue, _ int64, ordinal uint64) bool {
	f.ordinals = append(f.ordinals, ordinal)
	return true
}

// sendLateRequests sends each request minRepeatDelay after the previous event.
func (f *streamFixture) sendLateRequests(leaseIDs ...int64) {
	for _, leaseID := range leaseIDs {
		f.stream.progressTime -= minRepeatDelay
		f.stream.HandleMessage(&f.flushQueue, wire.AppendInt(nil, wire.LeaseIDField, leaseID))
	}
}

func (f *streamFixture) completeRenewals(ordinals ...uint64) {
	for _, ordinal := range ordinals {
		f.stream.CompleteRenewal(&f.flushQueue, ordinal, [][]byte{strconv.AppendUint(nil, ordinal, 10)}, nil)
	}
}

func (f *streamFixture) requireState(t *testing.T, expectedOrdinals []uint64, expectedResponses ...string) {
	t.Helper()
	if !slices.Equal(f.ordinals, expectedOrdinals) || !slices.Equal(f.responses, expectedResponses) {
		t.Fatalf("the renewals are %v and the responses %v, expected %v and %v",
			f.ordinals, f.responses, expectedOrdinals, expectedResponses)
	}
}

func TestRepeatsShareOneRenewalThatFollowsThem(t *testing.T) {
	f := newStreamFixture()
	f.sendLateRequests(7, 7, 7, 7)
	f.requireState(t, []uint64{0})
	f.completeRenewals(0)
	f.requireState(t, []uint64{0, 1}, "0")
	f.sendLateRequests(7)
	f.completeRenewals(1)
	f.requireState(t, []uint64{0, 1, 4}, "0", "1", "1", "1")
	f.completeRenewals(4)
	f.sendLateRequests(7)
	f.requireState(t, []uint64{0, 1, 4, 5}, "0", "1", "1", "1", "4")
}

func TestRepeatsDelayNoOtherLease(t *testing.T) {
	f := newStreamFixture()
	f.sendLateRequests(7, 8, 7, 8, 7, 8, 9)
	f.requireState(t, []uint64{0, 1, 2, 3, 6})
	f.completeRenewals(6, 3, 1, 0, 2)
	f.requireState(t, []uint64{0, 1, 2, 3, 6}, "0", "1", "2", "3", "2", "3", "6")
}
