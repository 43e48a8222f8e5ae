package fsm

import (
	"bytes"
	"cmp"
	"math"
	"runtime"
	"slices"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

// rangeScan is the state of the range that an executor evaluates.
type rangeScan struct {
	request wire.RangeRequest
	// limit is request.Limit, or math.MaxInt64 for none.
	limit int64
	// stopsAtLimit is true if the result is in key order, so that only the first limit+1 matches affect it.
	stopsAtLimit bool
	visitedCount int64
	matchCount   int64
	// candidates holds the matches of a sorted range. Once it has limit
	// elements, it is a heap whose root is the last one in sort order.
	candidates []kv.KeyValue
}

const candidateBytes = int(unsafe.Sizeof(kv.KeyValue{}))

func (s *rangeScan) getCandidateBytes() int { return cap(s.candidates) * candidateBytes }

// executeRange evaluates a range inside a transaction, whose keys are in source.
func (e *executor) executeRange(source keySource, request *wire.RangeRequest) error {
	if request.Revision > 0 {
		view, err := e.openView(request.Revision)
		if err != nil {
			return err
		}
		source = view
	}
	e.evaluateRange(source, request)
	return e.err
}

// evaluateRange appends the fields of a RangeResponse, without the header. source is at the request's revision.
func (e *executor) evaluateRange(source keySource, request *wire.RangeRequest) {
	if len(request.End) > 0 {
		e.scanRange(source, request)
		return
	}
	keyValue, isFound := source.Get(request.Key)
	e.appendSingleKey(request, &keyValue, isFound)
	e.checkSource(source)
}

func (e *executor) appendSingleKey(request *wire.RangeRequest, keyValue *kv.KeyValue, isFound bool) {
	if !isFound {
		return
	}
	if !request.IsCountOnly && matchesFilters(request, keyValue) {
		e.appendRangeKey(request, keyValue)
	}
	e.response = wire.AppendInt(e.response, wire.RangeCountField, 1)
}

func (e *executor) scanRange(source keySource, request *wire.RangeRequest) {
	scan := &e.scan
	*scan = rangeScan{request: *request, limit: request.Limit, candidates: scan.candidates}
	if scan.limit <= 0 {
		scan.limit = math.MaxInt64
	}
	scan.stopsAtLimit = request.IsKeyOrder()
	if !request.IsCountOnly {
		e.scanKeys(source, request.Key, request.End, (*executor).visitRangeKey)
	}
	e.appendCandidates()
	count := scan.visitedCount
	if isIncomplete := request.IsCountOnly || (scan.stopsAtLimit && scan.matchCount > scan.limit); isIncomplete && e.isResponding {
		count = source.Count(request.Key, request.End)
		e.checkSource(source)
	}
	e.response = wire.AppendBool(e.response, wire.RangeMoreField, scan.matchCount > scan.limit)
	e.response = wire.AppendInt(e.response, wire.RangeCountField, count)
}

func (e *executor) visitRangeKey(keyValue *kv.KeyValue) bool {
	scan := &e.scan
	scan.visitedCount++
	if !matchesFilters(&scan.request, keyValue) {
		return true
	}
	scan.matchCount++
	if !scan.request.IsKeyOrder() {
		e.addCandidate(keyValue)
	} else if scan.matchCount <= scan.limit {
		e.appendRangeKey(&scan.request, keyValue)
	}
	return e.isResponding && (!scan.stopsAtLimit || scan.matchCount <= scan.limit)
}

func (e *executor) appendRangeKey(request *wire.RangeRequest, keyValue *kv.KeyValue) {
	if request.IsKeysOnly || request.Selection == wire.SelectContenderKeys {
		keyValue.Value = nil
	}
	if request.CreatorID == kv.RecordedCreatorID && request.Selection == wire.SelectAllKeys && keyValue.CreatorID != 0 {
		// The caller asks which keys have the mark of an item, in any of its versions.
		keyValue.CreatorID = kv.RecordedCreatorID
		e.appendLockKey(keyValue, true)
		return
	}
	// The read that confirms a grant needs the state.
	if request.Selection == wire.SelectAllKeys && (!request.RequiresWritePermission || keyValue.ContenderState == 0) {
		e.appendKeyValue(wire.RangeKeyValuesField, keyValue)
	} else {
		e.appendLockKey(keyValue, request.CreatorID == keyValue.CreatorID)
	}
}

// appendCandidates appends the result of a sorted range and releases the candidates.
func (e *executor) appendCandidates() {
	scan := &e.scan
	if len(scan.candidates) == 0 {
		return
	}
	if e.stream != nil {
		e.stream.hasSorted = true
	}
	sortInTimeSlices(e, scan.candidates, func(left, right kv.KeyValue) int { return e.compareCandidates(&left, &right) })
	for index := 0; index < len(scan.candidates) && e.chargeCost(0); index++ {
		e.appendRangeKey(&scan.request, &scan.candidates[index])
	}
	if cap(scan.candidates) > maxRetainedCandidates {
		scan.candidates = nil
	}
	clear(scan.candidates)
	scan.candidates = scan.candidates[:0]
}

// addCandidate keeps at most the limit, so a top-N query needs O(N) memory.
func (e *executor) addCandidate(keyValue *kv.KeyValue) {
	s := &e.scan
	if int64(len(s.candidates)) == s.limit {
		if e.compareCandidates(keyValue, &s.candidates[0]) < 0 {
			s.candidates[0] = *keyValue
			e.siftCandidateDown(0)
		}
		return
	}
	if length := len(s.candidates); length == cap(s.candidates) {
		capacity := int(min(int64(2*length+1), s.limit))
		if !e.reserveMemory(capacity * candidateBytes) {
			return
		}
		s.growCandidates(capacity)
	}
	if s.candidates = append(s.candidates, *keyValue); int64(len(s.candidates)) == s.limit {
		for index := len(s.candidates)/2 - 1; index >= 0; index-- {
			e.siftCandidateDown(index)
		}
	}
}

// growCandidates copies in steps. The runtime cannot preempt a copy, so a collection that starts meanwhile would stop all goroutines until its end.
func (s *rangeScan) growCandidates(capacity int) {
	const candidatesPerStep = 8 << 10
	grown := make([]kv.KeyValue, 0, capacity)
	for step := range slices.Chunk(s.candidates, candidatesPerStep) {
		if grown = append(grown, step...); len(step) == candidatesPerStep {
			runtime.Gosched()
		}
	}
	s.candidates = grown
}

func (e *executor) siftCandidateDown(index int) {
	heap := e.scan.candidates
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && e.compareCandidates(&heap[child+1], &heap[child]) > 0 {
			child++
		}
		if e.compareCandidates(&heap[child], &heap[index]) < 0 {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
	}
}

func (e *executor) compareBytes(left, right []byte) int {
	e.remainingCost -= Cost(min(len(left), len(right)) / comparedBytesPerCost)
	return bytes.Compare(left, right)
}

// compareCandidates orders by the sort target. Ties are in ascending key order.
func (e *executor) compareCandidates(left, right *kv.KeyValue) int {
	var order int
	s := &e.scan
	switch s.request.SortTarget {
	case pb.RangeRequest_KEY:
		order = e.compareBytes(left.Key, right.Key)
	case pb.RangeRequest_VERSION:
		order = cmp.Compare(left.Version, right.Version)
	case pb.RangeRequest_CREATE:
		order = cmp.Compare(left.CreateRevision, right.CreateRevision)
	case pb.RangeRequest_MOD:
		order = cmp.Compare(left.ModRevision, right.ModRevision)
	case pb.RangeRequest_VALUE:
		order = e.compareBytes(left.Value, right.Value)
	}
	switch {
	case order == 0:
		return e.compareBytes(left.Key, right.Key)
	case s.request.SortOrder == pb.RangeRequest_DESCEND:
		return -order
	}
	return order
}

func matchesFilters(request *wire.RangeRequest, keyValue *kv.KeyValue) bool {
	return isWithinBounds(keyValue.ModRevision, request.MinModRevision, request.MaxModRevision) &&
		isWithinBounds(keyValue.CreateRevision, request.MinCreateRevision, request.MaxCreateRevision) &&
		(request.Selection == wire.SelectAllKeys || keyValue.IsContender(request.Key))
}

// isWithinBounds treats a maxRevision of 0 as no bound.
func isWithinBounds(revision, minRevision, maxRevision int64) bool {
	return revision >= minRevision && (maxRevision == 0 || revision <= maxRevision)
}
