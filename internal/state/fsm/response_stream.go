package fsm

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// Evaluation builds one response with a Read method of query. It may be called again, with the same request.
type Evaluation func(query *Query, budget Budget) ([]byte, error)

// responseStream is the state of a response that is never in memory as a whole. gRPC and protobuf send a message's
// length first, so the request is evaluated twice from the same views: to measure every message, and to write it.
type responseStream struct {
	partBytes int
	// writePart is nil in the first pass.
	writePart    func(part []byte) error
	flushedBytes int
	// messageLengths lists the nested messages in preorder. While one is measured, its element is its start offset.
	messageLengths []int
	// The second pass continues at these indexes of messageLengths and executor.views.
	messageIndex, viewIndex int
	// writtenBytes and messageSpans, in preorder, are the progress of the second pass.
	writtenBytes int
	messageSpans []byteSpan
	// lastView is the view of the latest read, to whose memory the candidates of a sort and the keys of a lease refer.
	lastView *mvcc.View
	// hasSorted means that the first pass had such candidates. isRevoked is set by ReleaseRevokedKeys.
	hasSorted, isRevoked bool
}

type byteSpan struct{ start, end int }

// MeasureResponse returns the length of the response of evaluate, which it builds in parts
// that end at the first key beyond partBytes. q retains the revision until ReleaseResponse.
func (q *Query) MeasureResponse(evaluate Evaluation, budget Budget, partBytes int) (totalBytes int, err error) {
	e := &q.executor
	e.stream, e.response = &responseStream{partBytes: partBytes}, nil
	if _, err := evaluate(q, budget); err != nil {
		return 0, err
	}
	e.flushPart()
	return e.stream.flushedBytes, e.err
}

// StreamResponse passes the measured response to writePart, which may block and must not keep the part.
func (q *Query) StreamResponse(evaluate Evaluation, budget Budget, writePart func(part []byte) error) error {
	if q.executor.stream.isRevoked {
		return ErrViewRevoked
	}
	q.executor.stream.writePart = writePart
	lastPart, err := evaluate(q, budget)
	if err != nil || len(lastPart) == 0 {
		return err
	}
	return writePart(lastPart)
}

// MayRetainKeys reports whether the measured response refers to the store's memory between its parts, which no budget counts once the view is revoked.
func (q *Query) MayRetainKeys() bool {
	return q.executor.stream.hasSorted || len(q.leases.keys) > 0 || len(q.leases.keyValues) > 0
}

// ReleaseRevokedKeys reports whether it has dropped those references, after which StreamResponse
// fails with ErrViewRevoked. It may run before StreamResponse, or while that is blocked in writePart.
func (q *Query) ReleaseRevokedKeys() bool {
	e := &q.executor
	if view := e.stream.lastView; view == nil || !view.IsRevoked() {
		return false
	}
	clear(e.scan.candidates)
	clear(q.leases.keys)
	clear(q.leases.keyValues)
	e.stream.isRevoked = true
	e.stopEvaluation(ErrViewRevoked)
	return true
}

// PadResponse completes a response whose StreamResponse failed, with fields that no message defines.
// gRPC clients report a call's status only after a whole, valid message.
func (q *Query) PadResponse(writePart func(part []byte) error) error {
	const paddingField, fieldOverheadBytes, maxPaddingBytes = 14, 2, 120
	var part []byte
	var zeros [maxPaddingBytes + fieldOverheadBytes]byte
	s := q.executor.stream
	offset := s.writtenBytes
	for _, message := range slices.Backward(slices.Insert(s.messageSpans, 0, byteSpan{0, s.flushedBytes})) {
		for message.start <= s.writtenBytes && offset < message.end {
			if len(part) >= s.partBytes {
				if err := writePart(part); err != nil {
					return err
				}
				part = part[:0]
			}
			// Parts end between fields, so there is room for a field. Each one leaves room for another, or none.
			paddingBytes := message.end - offset - fieldOverheadBytes
			if paddingBytes > len(zeros) {
				paddingBytes = maxPaddingBytes
			}
			part = protowire.AppendBytes(append(part, paddingField<<3|wire.BytesType), zeros[:paddingBytes])
			offset += fieldOverheadBytes + paddingBytes
		}
	}
	return writePart(part)
}

func (e *executor) isSecondPass() bool { return e.stream != nil && e.stream.writePart != nil }

func (e *executor) isPartFull() bool { return e.stream != nil && len(e.response) >= e.stream.partBytes }

func (e *executor) flushPart() {
	if !e.reserveMemory(e.scan.getCandidateBytes()) {
		return
	}
	if e.isSecondPass() {
		e.stream.writtenBytes += len(e.response)
		e.stopEvaluation(e.stream.writePart(e.response))
	} else if e.stream.flushedBytes += len(e.response); e.stream.flushedBytes > e.budget.ResponseBytes {
		e.stopEvaluation(ErrOverBudget)
	}
	e.remainingCost -= Cost(len(e.response) / comparedBytesPerCost)
	e.response = e.response[:0]
}

func (e *executor) beginStreamedMessage(number byte) (messageIndex int) {
	s := e.stream
	e.response = append(e.response, number<<3|wire.BytesType)
	if e.isSecondPass() {
		e.response = binary.AppendUvarint(e.response, uint64(s.messageLengths[s.messageIndex]))
		start := s.writtenBytes + len(e.response)
		s.messageSpans = append(s.messageSpans, byteSpan{start, start + s.messageLengths[s.messageIndex]})
		s.messageIndex++
		return s.messageIndex - 1
	}
	s.messageLengths = append(s.messageLengths, s.flushedBytes+len(e.response))
	return len(s.messageLengths) - 1
}

func (e *executor) endStreamedMessage(messageIndex int) {
	if s := e.stream; !e.isSecondPass() {
		s.messageLengths[messageIndex] = s.flushedBytes + len(e.response) - s.messageLengths[messageIndex]
		s.flushedBytes += protowire.SizeVarint(uint64(s.messageLengths[messageIndex]))
	}
}
