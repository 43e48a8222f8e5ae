package batchrpc

import "quorate/internal/wire"

// A put can remove the lease of a try-lock, which grants a group. That rewrites or deletes the group's contenders under
// names that no proxy can predict. So every put without a lease conflicts with every range that includes a contender.
// The response of a complete range shows whether it does, which spares ranges of plain data the wait.
// See journal/read-after-group-grant.md.

// isCompleteRange reports whether the response to request lists each key of its range.
func isCompleteRange(request *wire.RangeRequest) bool {
	return request.Limit == 0 && !request.IsCountOnly && request.Selection == wire.SelectAllKeys &&
		request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision == 0
}

// FindIndirectConflict is FindConflict for a range of which ListsContender is true, or whose response is not checked.
func (s *Session) FindIndirectConflict() (writeCount uint64) {
	if writeCount = s.conflicts.indirectCount.Load(); writeCount <= s.decidedCount.Load() {
		return 0
	}
	return writeCount
}

// ListsContender reports whether a key of the RangeResponse message can be that of a contender or of a queue's item.
func ListsContender(message []byte) bool {
	for reader := wire.NewReader(message); reader.Next(); {
		if reader.Tag != wire.RangeKeyValuesField<<3|wire.BytesType {
			continue
		}
		// The key is the first field.
		if keyValue := wire.NewReader(reader.Bytes); keyValue.Next() && isCoordinationKey(keyValue.Bytes) {
			return true
		}
	}
	return false
}
