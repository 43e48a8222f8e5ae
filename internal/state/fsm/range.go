package fsm

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/mvcc"
	"quorate/internal/transport/wire"
)

// rangeScan is the state of the range that an executor evaluates.
type rangeScan struct {
	request wire.RangeRequest
	// limit is request.Limit, or math.MaxInt64 for none.
	limit int64
	// stopsAtLimit is true if only the first limit+1 matches can affect the result.
	stopsAtLimit bool
	visitedCount int64
	matchCount   int64
	// candidates holds the matches of a sorted range. Once isTrimmed, its first limit
	// elements are sorted, and a match that sorts after them is dropped at once.
	candidates []mvcc.KeyValue
	isTrimmed  bool
}

// executeRange evaluates a range inside a transaction, whose keys are in source.
func (e *executor) executeRange(source keySource, request *wire.RangeRequest) error {
	if request.Revision > 0 {
		view, err := e.machine.store.OpenView(request.Revision)
		if err != nil {
			return convertStoreError(err)
		}
		defer view.Close()
		source = view
	}
	e.evaluateRange(source, request)
	return nil
}

// evaluateRange appends the fields of a RangeResponse, without the header. source is at the request's revision.
func (e *executor) evaluateRange(source keySource, request *wire.RangeRequest) {
	if len(request.End) > 0 {
		e.scanRange(source, request)
		return
	}
	keyValue, isFound := source.Get(request.Key)
	e.appendSingleKey(request, &keyValue, isFound)
}

func (e *executor) appendSingleKey(request *wire.RangeRequest, keyValue *mvcc.KeyValue, isFound bool) {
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
	// With sort order NONE and no filter, etcd applies the limit in key order, and then sorts by the target.
	scan.stopsAtLimit = request.IsKeyOrder() || (request.SortOrder == pb.RangeRequest_NONE && !request.HasRevisionFilters())
	if !request.IsCountOnly {
		source.Scan(request.Key, request.End, e.rangeVisitor)
	}
	e.appendCandidates()
	count := scan.visitedCount
	if isIncomplete := request.IsCountOnly || (scan.stopsAtLimit && scan.matchCount > scan.limit); isIncomplete && e.isResponding {
		count = source.Count(request.Key, request.End)
	}
	e.response = wire.AppendBool(e.response, wire.RangeMoreField, scan.matchCount > scan.limit)
	e.response = wire.AppendInt(e.response, wire.RangeCountField, count)
}

func (e *executor) visitRangeKey(keyValue mvcc.KeyValue) bool {
	scan := &e.scan
	if !e.chargeKey() {
		return false
	}
	scan.visitedCount++
	if !matchesFilters(&scan.request, &keyValue) {
		return true
	}
	scan.matchCount++
	if !scan.request.IsKeyOrder() {
		scan.addCandidate(keyValue)
		if len(scan.candidates)*int(unsafe.Sizeof(keyValue)) > e.budget.ResponseBytes {
			e.exhaustBudget()
		}
	} else if scan.matchCount <= scan.limit {
		e.appendRangeKey(&scan.request, &keyValue)
	}
	return e.isResponding && (!scan.stopsAtLimit || scan.matchCount <= scan.limit)
}

func (e *executor) appendRangeKey(request *wire.RangeRequest, keyValue *mvcc.KeyValue) {
	if request.IsKeysOnly {
		keyValue.Value = nil
		// etcd 3.7 answers from its index, which has no lease, unless it sorts by value.
		if request.SortTarget != pb.RangeRequest_VALUE {
			keyValue.Lease = 0
		}
	}
	e.appendKeyValue(wire.RangeKeyValuesField, keyValue)
}

// appendCandidates appends the result of a sorted range and releases the candidates.
func (e *executor) appendCandidates() {
	scan := &e.scan
	if len(scan.candidates) == 0 {
		return
	}
	if e.isResponding {
		scan.trimCandidates()
		for index := range scan.candidates {
			e.appendRangeKey(&scan.request, &scan.candidates[index])
		}
	}
	clear(scan.candidates)
	scan.candidates = scan.candidates[:0]
	if cap(scan.candidates) > maxRetainedCandidates {
		scan.candidates = nil
	}
}

// addCandidate keeps at most twice the limit, so a top-N query needs O(N) memory.
func (s *rangeScan) addCandidate(keyValue mvcc.KeyValue) {
	if s.isTrimmed && s.compareCandidates(keyValue, s.candidates[s.limit-1]) > 0 {
		return
	}
	s.candidates = append(s.candidates, keyValue)
	if int64(len(s.candidates))/2 >= s.limit {
		s.trimCandidates()
	}
}

func (s *rangeScan) trimCandidates() {
	slices.SortFunc(s.candidates, s.compareCandidates)
	if int64(len(s.candidates)) > s.limit {
		clear(s.candidates[s.limit:])
		s.candidates, s.isTrimmed = s.candidates[:s.limit], true
	}
}

// compareCandidates orders by the sort target. Ties are in ascending key order.
func (s *rangeScan) compareCandidates(left, right mvcc.KeyValue) int {
	var order int
	switch s.request.SortTarget {
	case pb.RangeRequest_KEY:
		order = bytes.Compare(left.Key, right.Key)
	case pb.RangeRequest_VERSION:
		order = cmp.Compare(left.Version, right.Version)
	case pb.RangeRequest_CREATE:
		order = cmp.Compare(left.CreateRevision, right.CreateRevision)
	case pb.RangeRequest_MOD:
		order = cmp.Compare(left.ModRevision, right.ModRevision)
	case pb.RangeRequest_VALUE:
		order = bytes.Compare(left.Value, right.Value)
	}
	switch {
	case order == 0:
		return bytes.Compare(left.Key, right.Key)
	case s.request.SortOrder == pb.RangeRequest_DESCEND:
		return -order
	}
	return order
}

func matchesFilters(request *wire.RangeRequest, keyValue *mvcc.KeyValue) bool {
	return isWithinBounds(keyValue.ModRevision, request.MinModRevision, request.MaxModRevision) &&
		isWithinBounds(keyValue.CreateRevision, request.MinCreateRevision, request.MaxCreateRevision)
}

// isWithinBounds treats a maxRevision of 0 as no bound.
func isWithinBounds(revision, minRevision, maxRevision int64) bool {
	return revision >= minRevision && (maxRevision == 0 || revision <= maxRevision)
}
