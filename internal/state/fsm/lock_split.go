package fsm

import (
	"bytes"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/wire"
)

// maxSplitQueueLength limits the contenders of a name of which a large range delete takes only some keys.
// The name's next command may have to skip all that were deleted. It determines how entries apply.
const maxSplitQueueLength = coord.MaxAdmittedShares

// splitsQueue reports whether a range in etcd's convention can contain some contenders of name, but not all.
func splitsQueue(name, key, end []byte) bool {
	queueKey, queueEnd := coord.GetQueueRange(name)
	if kv.IsUnbounded(end) {
		end = queueEnd
	}
	if bytes.Compare(key, queueKey) <= 0 {
		return bytes.Compare(end, queueKey) > 0 && bytes.Compare(end, queueEnd) < 0
	}
	if !bytes.HasPrefix(key, queueKey) {
		return false
	}
	// A contender's key has no further slash, so a range within NAME/items/, for example, contains none.
	slashIndex := bytes.IndexByte(key[len(queueKey):], '/')
	if slashIndex < 0 {
		return true
	}
	_, nestedEnd := coord.GetQueueRange(key[:len(queueKey)+slashIndex])
	return bytes.Compare(end, nestedEnd) > 0
}

// checkSplitQueues refuses a large range delete that splits a queue of over maxSplitQueueLength contenders.
func (m *Machine) checkSplitQueues(request *wire.DeleteRequest) error {
	if len(request.End) == 0 || m.locks.IsEmpty() || m.GetVersion() < VersionCoordination {
		return nil
	}
	for _, name := range append(m.locks.ListPrefixNames(request.Key), m.locks.ListPrefixNames(request.End)...) {
		if m.locks.GetQueueLength(name) > maxSplitQueueLength && splitsQueue(name, request.Key, request.End) &&
			m.executor.transaction.Count(request.Key, request.End) > maxChargedDeleteCount && m.isQueueTooLong(name) {
			failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_LIMIT_REACHED}
			return failure.NewError("quorate: the range has over %d keys and splits the lock %.256q, which has over "+
				"%d contenders; delete its whole prefix, or smaller ranges",
				maxChargedDeleteCount, name, maxSplitQueueLength)
		}
	}
	return nil
}

// isQueueTooLong counts only the contenders that exist, so that all replicas agree.
func (m *Machine) isQueueTooLong(name []byte) bool {
	if !m.store.HasPendingDeletion() {
		return m.locks.GetQueueLength(name) > maxSplitQueueLength
	}
	contenderCount := 0
	for range m.skipDeleted(m.locks.ScanQueue(name, coord.Position{})) {
		contenderCount++
		if contenderCount > maxSplitQueueLength {
			return true
		}
	}
	return false
}
