package fsm

import (
	"bytes"
	"cmp"
	"strconv"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// A barrier has no state but its keys. See journal/barriers-and-counters.md.

// barrierKeys holds the keys of one arrival. Its buffers are reused.
type barrierKeys struct {
	// open is NAME/open, a counter of the open generations.
	open []byte
	// tally puts NAME/arrived/<generation>/, whose value is <arrived count>/<participant count>.
	tally wire.PutRequest
	// arrival puts the key of tally, followed by the participant. All such keys are below end.
	arrival wire.PutRequest
	end     []byte
	// lastCount saves a series of arrivals from counting the keys for each one.
	lastCount arrivalCount
}

// arrivalCount is the number of arrivals under tallyKey at revision.
type arrivalCount struct {
	tallyKey []byte
	revision int64
	keyCount int64
}

func (k *barrierKeys) formatKeys(request *wire.ArriveRequest) {
	k.open = append(append(k.open[:0], request.Name...), "/open"...)
	k.tally.Key = appendTallyKey(k.tally.Key[:0], request)
	k.end = append(k.end[:0], k.tally.Key...)
	k.end[len(k.end)-1]++
	k.arrival.Key = append(append(k.arrival.Key[:0], k.tally.Key...), request.Participant...)
}

func appendTallyKey(buffer []byte, request *wire.ArriveRequest) []byte {
	buffer = append(append(buffer, request.Name...), "/arrived/"...)
	return append(strconv.AppendUint(buffer, request.Generation, 10), '/')
}

func decodeArrive(request *wire.ArriveRequest, message []byte) error {
	if err := request.Decode(message); err != nil {
		return err
	}
	err := cmp.Or(checkIdentifier("name", request.Name), checkIdentifier("participant", request.Participant))
	if err == nil && request.ParticipantCount < 1 {
		return status.Errorf(codes.InvalidArgument, "quorate: participant_count is %d, expected at least 1",
			request.ParticipantCount)
	}
	return err
}

func (m *Machine) applyArrive(message []byte) error {
	e := &m.executor
	var request wire.ArriveRequest
	if err := decodeArrive(&request, message); err != nil {
		return err
	}
	if !coord.CanUseQueue(e.access, request.Name) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	keys := &m.primitives.barrierKeys
	keys.formatKeys(&request)
	record := m.store.GetUncommitted(keys.open)
	openCount, err := parseCounter(&record)
	var arrivedCount int64
	switch {
	case err != nil:
	case openCount < 0:
		err = newCounterError("the key %.256q has the value %d, expected at least 0", keys.open, openCount)
	case request.Generation >= uint64(openCount):
		arrivedCount, err = m.arriveAtClosedGeneration(keys, &request, uint64(openCount))
	}
	if err != nil {
		return err
	}
	e.appendHeader(m.store.GetRevision())
	if e.isResponding {
		e.response = wire.AppendBool(e.response, wire.ArriveIsOpenField, arrivedCount == 0)
		e.response = wire.AppendInt(e.response, wire.ArriveArrivedCountField, arrivedCount)
	}
	return nil
}

// arriveAtClosedGeneration is recordArrival for a request whose generation is not open.
func (m *Machine) arriveAtClosedGeneration(
	keys *barrierKeys, request *wire.ArriveRequest, openCount uint64,
) (arrivedCount int64, err error) {
	if err := m.checkBarrierUnchanged(keys, request.SinceRevision); err != nil {
		return 0, err
	}
	if request.Generation > openCount {
		failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_GENERATION_AHEAD}
		return 0, failure.NewError("quorate: generation is %d, but generation %d of the barrier is not open yet",
			request.Generation, openCount)
	}
	return m.recordArrival(keys, request.ParticipantCount)
}

// checkBarrierUnchanged refuses an absent arrival if an earlier copy of its request may have succeeded. After
// sinceRevision, that copy has written or found either the arrival or NAME/open, so a reset has changed one of them.
func (m *Machine) checkBarrierUnchanged(keys *barrierKeys, sinceRevision int64) error {
	if sinceRevision == 0 || m.GetVersion() < VersionTenures {
		return nil
	}
	if sinceRevision < 0 {
		return status.Errorf(codes.InvalidArgument, "quorate: since_revision is %d, expected at least 0", sinceRevision)
	}
	transaction := m.store.Begin()
	if _, isRepeated := transaction.Get(keys.arrival.Key); isRepeated {
		return nil
	}
	for _, key := range [...][]byte{keys.arrival.Key, keys.open} {
		isUnchanged, err := transaction.IsUnchangedSince(key, sinceRevision)
		if err != nil {
			return convertStoreError(err)
		}
		if !isUnchanged {
			failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_BARRIER_CHANGED}
			return failure.NewError("quorate: the barrier's key %.256q has changed after since_revision %d", key, sinceRevision)
		}
	}
	return nil
}

// AddsBarrierData reports whether write, an arrival, would add a key to the current state. A full quota must not
// refuse one that is repeated, or that opens its generation. Any goroutine may call it.
func (m *Machine) AddsBarrierData(write Write) bool {
	var request wire.ArriveRequest
	if decodeArrive(&request, write.Request) != nil {
		return false
	}
	var keys barrierKeys
	keys.formatKeys(&request)
	// The current revision is always readable.
	view, _ := m.store.OpenView(0)
	defer view.Close()
	record, isOpened := view.Get(keys.open)
	openCount, err := parseCounter(&record)
	if err == nil && openCount > 0 && request.Generation < uint64(openCount) {
		return false
	}
	if _, isRepeated := view.Get(keys.arrival.Key); isRepeated {
		return false
	}
	arrivedCount := view.Count(mvcc.GetNextKey(keys.tally.Key), keys.end)
	return arrivedCount+1 < request.ParticipantCount || (arrivedCount == 0 && !isOpened)
}

// prefetchArrivals loads what the creation of the keys of the decoded arrivals will access. It overwrites the store's
// prefetched keys.
func (m *Machine) prefetchArrivals() {
	keys := make([][]byte, 0, MaxDecodedCommands)
	buffer := m.primitives.arrivalKeys[:0]
	var request wire.ArriveRequest
	for index := range m.decoded {
		if c := &m.decoded[index]; c.Kind == command.KindArrive && decodeArrive(&request, c.Request) == nil {
			offset := len(buffer)
			buffer = append(appendTallyKey(buffer, &request), request.Participant...)
			keys = append(keys, buffer[offset:])
		}
	}
	if len(keys) > 0 {
		m.primitives.arrivalKeys = buffer
		m.prefetchKeys(keys)
	}
}

// parseTally returns zeros if value is not <arrived count>/<participant count>.
func parseTally(value []byte) (arrivedCount, participantCount int64) {
	if len(value) > 2*maxCounterBytes {
		return 0, 0
	}
	arrivedText, participantText, _ := bytes.Cut(value, []byte("/"))
	arrivedCount, arrivedErr := parseDecimal(arrivedText)
	participantCount, participantErr := parseDecimal(participantText)
	if arrivedErr != nil || participantErr != nil || arrivedCount < 1 || participantCount <= arrivedCount {
		return 0, 0
	}
	return arrivedCount, participantCount
}

// recordArrival returns the number of arrivals in the current generation, or 0 if it has opened that.
func (m *Machine) recordArrival(keys *barrierKeys, participantCount int64) (arrivedCount int64, err error) {
	transaction := m.store.Begin()
	_, isRepeated := transaction.Get(keys.arrival.Key)
	// The store remembers this last lookup for the put of the tally.
	previousCount, statedCount := parseTally(m.store.GetUncommitted(keys.tally.Key).Value)
	if statedCount != 0 && statedCount != participantCount {
		return 0, newMismatchError("participant_count is %d, but the earlier arrivals of the generation stated %d",
			participantCount, statedCount)
	}
	// Users can delete arrivals and write the tally, so only a count of the keys is exact.
	if m.GetVersion() >= VersionTenures || statedCount == 0 || (!isRepeated && previousCount+1 == participantCount) {
		previousCount = m.countArrivals(keys)
	}
	if isRepeated && statedCount != 0 && previousCount < participantCount {
		return previousCount, nil
	}
	arrivedCount = previousCount
	if !isRepeated {
		arrivedCount++
	}
	if arrivedCount >= participantCount {
		return 0, m.openGeneration(keys, previousCount)
	}
	if !isRepeated && m.exceedsQuotaLimit(MaxReserveBytes) {
		// The proposer may have taken it for a repetition, before a reset.
		return 0, rpctypes.ErrGRPCNoSpace
	}
	if _, err := m.beginCheckedPut(&keys.arrival); err != nil {
		return 0, err
	}
	keys.tally.Value = append(strconv.AppendInt(keys.tally.Value[:0], arrivedCount, 10), '/')
	keys.tally.Value = strconv.AppendInt(keys.tally.Value, participantCount, 10)
	m.executor.executePut(&keys.tally)
	m.executor.executePut(&keys.arrival)
	revision := transaction.Commit()
	if m.GetVersion() >= VersionTenures {
		keys.lastCount = arrivalCount{append(keys.lastCount.tallyKey[:0], keys.tally.Key...), revision, arrivedCount}
	}
	m.totalCost += operationCost
	return arrivedCount, nil
}

func (m *Machine) countArrivals(keys *barrierKeys) int64 {
	m.totalCost += rangeSearchCost
	if last := &keys.lastCount; last.revision == m.store.GetRevision() && bytes.Equal(last.tallyKey, keys.tally.Key) {
		return last.keyCount
	}
	return m.store.Begin().Count(mvcc.GetNextKey(keys.tally.Key), keys.end)
}

// openGeneration raises NAME/open and deletes the arrivals, of which there are keyCount, in one revision.
func (m *Machine) openGeneration(keys *barrierKeys, keyCount int64) error {
	e := &m.executor
	put, _, err := m.buildCounterPut(keys.open, 1)
	if err == nil && keyCount == 0 {
		// Any other opening frees more than it adds, so no quota refuses it.
		_, err = m.beginCheckedPut(put)
	}
	if err != nil {
		return err
	}
	e.transaction = m.store.Begin()
	e.executePut(put)
	e.executeSilently(func() { e.executeDelete(&wire.DeleteRequest{Key: keys.tally.Key, End: keys.end}) })
	// The audit log is for the deletions of users' data.
	e.deletions.KeyCount = 0
	m.commitWrite(e.transaction)
	m.totalCost += getRangeDeleteCost(keyCount)
	return nil
}
