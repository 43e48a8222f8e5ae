package memory

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/platform/memory"
	"quorate/internal/replica"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/state/lockcall"
	"quorate/internal/state/session"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/internal/wire/lockcallpb"
	"quorate/internal/wire/writesessionpb"
)

const (
	machineQuotaBytes = 32 << 20
	// bufferBytes covers what does not grow with the state: open slabs, and the buffers of a transfer.
	bufferBytes = 10 << 20
)

// machineWriter applies each request at once.
type machineWriter struct {
	*fsm.Machine
	t *testing.T
	// join is the next call of the only process.
	join lockcallpb.JoinRequest
}

func newMachineWriter(t *testing.T) *machineWriter {
	w := &machineWriter{Machine: fsm.New(), t: t}
	w.RaiseVersion(fsm.NewestVersion)
	w.join.ProcessId = make([]byte, len(lockcall.ProcessID{}))
	return w
}

// applyRequest decodes the result into response, which may be nil. prefix precedes the command.
func (w *machineWriter) applyRequest(prefix []byte, kind command.Kind, request []byte, response proto.Message) error {
	var result fsm.Result
	w.Apply(command.Append(prefix, kind, auth.Identity{}, request), &result)
	result.Deferred.Close()
	if result.Err != nil || response == nil {
		return result.Err
	}
	return proto.Unmarshal(result.Response, response)
}

func (w *machineWriter) encodeRequest(request proto.Message) []byte {
	return testutil.RequireResult(proto.Marshal(request))(w.t)
}

func (w *machineWriter) sendRequest(kind command.Kind, request proto.Message) error {
	return w.applyRequest(nil, kind, w.encodeRequest(request), nil)
}

func (w *machineWriter) callLock(name []byte, leaseID int64) (err error) {
	w.join.Name = name
	w.join.Lease = leaseID
	var response lockcallpb.JoinResponse
	for response.Token == 0 && err == nil {
		w.join.CallNumber++
		err = w.applyRequest(nil, command.KindJoinLockCall, w.encodeRequest(&w.join), &response)
		w.join.Registration = response.Registration
	}
	return err
}

func (w *machineWriter) putInNewSession(request *pb.PutRequest) error {
	write := testutil.RequireResult(w.PrepareClientSession(nil, 1))(w.t)
	var opened writesessionpb.OpenWriteSessionResponse
	testutil.RequireNoError(w.t, w.applyRequest(nil, write.Kind, write.Request, &opened))
	if opened.SessionId == 0 {
		return errKindLimit
	}
	storedSecret := session.HashClientSecret(session.GetSalt(opened.SessionId), 0)
	number := wire.WriteNumber{SessionID: opened.SessionId, Secret: storedSecret}
	return w.applyRequest(command.AppendWriteNumber(nil, number), command.KindPut, w.encodeRequest(request), nil)
}

// dropHistory compacts all revisions, and frees their memory.
func (w *machineWriter) dropHistory() {
	for range 2 {
		testutil.RequireNoError(w.t, w.sendRequest(command.KindPut, &pb.PutRequest{Key: []byte("last")}))
	}
	compaction := &pb.CompactionRequest{Revision: w.GetStore().GetRevision()}
	testutil.RequireNoError(w.t, w.sendRequest(command.KindCompact, compaction))
	for w.ReclaimMemory() {
	}
}

// heapMeter compares the live heap, beyond that at its creation, with a limit.
type heapMeter struct {
	t          *testing.T
	baseBytes  int64
	limitBytes int64
	// peakBytes is the highest sample since the last check.
	peakBytes int64
	callCount int
}

func readLiveHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func newHeapMeter(t *testing.T) *heapMeter { return &heapMeter{t: t, baseBytes: readLiveHeapBytes()} }

// limitToFormula sets the limit to the formula's term for the state of machine.
func (m *heapMeter) limitToFormula(machine *fsm.Machine, fixedBytes int64) {
	accountedBytes := machine.GetDataBytes() + machine.GetStore().GetSizes().HistoryBytes
	m.limitBytes = accountedBytes*(100+replica.StateOverheadPercent)/100 + fixedBytes
}

func (m *heapMeter) takeSample() { m.peakBytes = max(m.peakBytes, readLiveHeapBytes()-m.baseBytes) }

// sampleSparsely takes a sample in the calls 1, 4, 16 and so on. The tables are at the start of an image.
func (m *heapMeter) sampleSparsely() {
	m.callCount++
	if count := m.callCount; count&(count-1) == 0 && count%3 == 1 {
		m.takeSample()
	}
}

// checkPhase takes a last sample.
func (m *heapMeter) checkPhase(phase string) {
	m.t.Helper()
	m.takeSample()
	m.t.Logf("%s: %.1f of %.1f MiB", phase, float64(m.peakBytes)/(1<<20), float64(m.limitBytes)/(1<<20))
	if m.peakBytes > m.limitBytes {
		m.t.Errorf("the live heap %s has %d bytes, expected at most %d", phase, m.peakBytes, m.limitBytes)
	}
	m.peakBytes = 0
	m.callCount = 0
}

// sampledFile samples the heap at the reads and writes of a stream.
type sampledFile struct {
	file  *os.File
	meter *heapMeter
}

func (f sampledFile) Write(data []byte) (int, error) {
	f.meter.sampleSparsely()
	return f.file.Write(data)
}

func (f sampledFile) Read(data []byte) (int, error) {
	f.meter.sampleSparsely()
	return f.file.Read(data)
}

func TestQuotaBoundsHeapOfEachKindOfState(t *testing.T) {
	for _, kind := range stateKinds {
		t.Run(kind.name, func(t *testing.T) {
			directory := testutil.MakeMemoryDirectory(t)
			store := testutil.RequireResult(snapshot.Open(vfs.OS, directory, snapshot.Options{MinimizesMemory: true}))(t)
			file := testutil.RequireResult(os.Create(filepath.Join(directory, "backup")))(t)
			defer file.Close()
			meter := newHeapMeter(t)
			writer := newMachineWriter(t)
			for batch := int64(1); writer.GetDataBytes() < machineQuotaBytes; batch++ {
				testutil.RequireNoError(t, kind.addBatch(writer, batch))
			}
			writer.dropHistory()
			meter.limitToFormula(writer.Machine, bufferBytes)
			meter.checkPhase("of the full state")

			backup := &snapshot.Snapshot{Image: writer.Capture().BuildReplayableImage([]byte("key"), 1)}
			pending := snapshot.NewPendingSave(&snapshot.Snapshot{Image: writer.Capture().BuildImage()})
			testutil.RequireNoError(t, snapshot.Write(sampledFile{file, meter}, backup))
			testutil.RequireNoError(t, store.CompleteSave(t.Context(), pending, func(float64) float64 {
				meter.sampleSparsely()
				return 1
			}))
			meter.checkPhase("during a backup beside a snapshot")

			testutil.RequireResult(file.Seek(0, io.SeekStart))(t)
			rejectAnySize := func(int64) bool { return false }
			incoming := testutil.RequireResult(store.Receive(sampledFile{file, meter}, rejectAnySize))(t)
			testutil.RequireNoError(t, incoming.Commit(t.Context()))
			meter.checkPhase("while a snapshot arrives")

			dataBytes := writer.GetDataBytes()
			writer.Machine = fsm.New()
			loaded := testutil.RequireResult(store.Load())(t)
			testutil.RequireNoError(t, writer.Restore(loaded.Image))
			meter.checkPhase("at the end of its loading")
			runtime.KeepAlive(loaded)
			if restoredBytes := writer.GetDataBytes(); restoredBytes > dataBytes {
				t.Errorf("the restored state counts %d bytes, expected at most the former %d", restoredBytes, dataBytes)
			}
		})
	}
}

// Each round fills one queue, and then deletes all but its last item.
func TestShrunkQueuesReleaseTheirMemory(t *testing.T) {
	const roundCount, batchCount = 24, 128
	meter := newHeapMeter(t)
	writer := newMachineWriter(t)
	for round := range roundCount {
		name := fmt.Appendf(nil, "queue%d", round)
		for batch := range int64(batchCount) {
			request := &coordinationpb.SubmitRequest{Name: name}
			for index := range int64(batchLength) {
				request.Items = append(request.Items, &coordinationpb.Item{Id: formatName(batch*batchLength+index, 0)})
			}
			testutil.RequireNoError(t, writer.sendRequest(command.KindSubmit, request))
		}
		testutil.RequireNoError(t, submitItem(writer, name, []byte("z")))
		deletion := &pb.DeleteRangeRequest{
			Key: fmt.Appendf(nil, "%s/items/n", name), RangeEnd: fmt.Appendf(nil, "%s/items/o", name),
		}
		testutil.RequireNoError(t, writer.sendRequest(command.KindDelete, deletion))
		// The sweep of the deleted items advances with the log time.
		for range 100 {
			writer.BeginEntry(1, 1, writer.GetLogTime()+time.Millisecond)
		}
		writer.dropHistory()
	}
	if dataBytes := writer.GetDataBytes(); dataBytes > 2<<20 {
		t.Errorf("%d items count %d bytes, expected at most 2 MiB", roundCount, dataBytes)
	}
	meter.limitToFormula(writer.Machine, bufferBytes)
	meter.checkPhase("of the shrunk queues")
	runtime.KeepAlive(writer)
}

// The slots of ended leases stay in memory, so they take room from other data.
func TestEndedLeasesCountUntilTheirSlotsAreReused(t *testing.T) {
	const leaseCount, uncountedBytes = 400_000, 16 << 20
	meter := newHeapMeter(t)
	writer := newMachineWriter(t)
	for leaseID := range int64(leaseCount) {
		testutil.RequireNoError(t, grantLease(writer, 1+leaseID))
	}
	fullBytes := writer.GetDataBytes()
	for leaseID := range int64(leaseCount) {
		testutil.RequireNoError(t, writer.sendRequest(command.KindLeaseRevoke, &pb.LeaseRevokeRequest{ID: 1 + leaseID}))
	}
	meter.limitToFormula(writer.Machine, uncountedBytes+bufferBytes)
	meter.checkPhase("without leases")
	for leaseID := range int64(leaseCount) {
		testutil.RequireNoError(t, grantLease(writer, 1+leaseID))
	}
	if dataBytes := writer.GetDataBytes(); dataBytes != fullBytes {
		t.Errorf("the same leases count %d bytes, expected %d as before", dataBytes, fullBytes)
	}
}

func TestDeletedKeysAndLeasesLeaveTheQuota(t *testing.T) {
	if memory.IsRaceBuild() {
		t.Skip("it has one goroutine and a million keys")
	}
	const batchCount, leaseCount = 8000, 200_000
	writer := newMachineWriter(t)
	emptyBytes := writer.GetDataBytes()
	for batch := range int64(batchCount) {
		testutil.RequireNoError(t, addKeys(writer, 1+batch))
	}
	for leaseID := range int64(leaseCount) {
		testutil.RequireNoError(t, grantLease(writer, 1+leaseID))
	}
	writer.ReclaimMemory()
	for leaseID := range int64(leaseCount) {
		testutil.RequireNoError(t, writer.sendRequest(command.KindLeaseRevoke, &pb.LeaseRevokeRequest{ID: 1 + leaseID}))
	}
	deleteAll := &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	testutil.RequireNoError(t, writer.sendRequest(command.KindDelete, deleteAll))
	testutil.RequireNoError(t, writer.sendRequest(command.KindPut, &pb.PutRequest{Key: []byte("last")}))
	store := writer.GetStore()
	testutil.RequireNoError(t, store.Compact(store.GetRevision()))
	for writer.ReclaimMemory() {
	}
	if remainingBytes := writer.GetDataBytes() - emptyBytes; remainingBytes > 1<<10 {
		t.Errorf("the store counts %d bytes, expected only those of one key", remainingBytes)
	}
}

// Each chunk of the key table keeps a few keys.
func TestKnownIssueScatteredDeletionsCountTowardQuota(t *testing.T) {
	testutil.ExpectFailure(t)
	const keyCount, retentionInterval, maxBytesPerKey = 1_500_000, 512, 200
	writer := newMachineWriter(t)
	emptyBytes := writer.GetDataBytes()
	for index := range keyCount {
		key := fmt.Append(nil, "deleted/", index)
		if index%retentionInterval == 0 {
			key = fmt.Append(nil, "retained/", index)
		}
		testutil.RequireNoError(t, writer.sendRequest(command.KindPut, &pb.PutRequest{Key: key}))
	}
	deletion := &pb.DeleteRangeRequest{Key: []byte("deleted/"), RangeEnd: []byte("deleted0")}
	testutil.RequireNoError(t, writer.sendRequest(command.KindDelete, deletion))
	testutil.RequireNoError(t, writer.sendRequest(command.KindPut, &pb.PutRequest{Key: []byte("last")}))
	store := writer.GetStore()
	testutil.RequireNoError(t, store.Compact(store.GetRevision()))
	for writer.ReclaimMemory() {
	}
	retainedCount := store.GetSizes().KeyCount
	if remainingBytes := writer.GetDataBytes() - emptyBytes; remainingBytes > maxBytesPerKey*retainedCount {
		t.Errorf("%d keys count %d bytes, expected at most %d each", retainedCount, remainingBytes, maxBytesPerKey)
	}
}
