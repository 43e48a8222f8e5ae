package session

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/platform/cacheline"
	"quorate/internal/wire"
)

const (
	// MaxOutcomeBytes is the size above which a stored value is described by its key instead of being part of an outcome.
	// Before cluster version 6, it limits the outcome of one write.
	MaxOutcomeBytes = 8 << 10
	// MaxRaisedOutcomeBytes is the later limit. It holds the responses of wire.MaxRaisedTxnOperations writes.
	MaxRaisedOutcomeBytes = 256 << 10
	// A session's buffer always grows up to guaranteedSessionBytes. Beyond that and up to maxSessionBytes, it grows while
	// its user has fewer of the pool's bytes than are still free. So one user gets at most maxUserBytes, and each leaves
	// room for the next. A buffer that cannot grow drops its oldest outcomes.
	guaranteedSessionBytes = 512
	maxSessionBytes        = 2 << 20
	maxPoolBytes           = 64 << 20
	maxUserBytes           = maxPoolBytes / 2
	// Above 1/shrinkDivisor of a limit, a buffer shrinks as soon as its outcomes are acknowledged. Its session may stay idle afterwards.
	shrinkDivisor = 8
	// Below that, a buffer of up to maxKeptSessionBytes does not shrink, because the next burst would grow it again.
	maxKeptSessionBytes = 32 << 10
	// A full buffer keeps 1/preservedDivisor of its size for the old outcomes that Table.ShouldPreserve selects.
	preservedDivisor = 8
	offsetBytes      = 4
)

// outcomeLog holds the outcomes of a session's last sequences.
type outcomeLog struct {
	// data holds length-prefixed outcomes. An empty one was dropped.
	data []byte
	// offsets[firstIndex:] locates the retained ones, oldest first.
	offsets    []uint32
	firstIndex int
}

func decodeOutcomeLog(data []byte) (log outcomeLog, isValid bool) {
	scanner := wire.Scanner{Remaining: data}
	for ; len(scanner.Remaining) > 0; scanner.ReadBytes() {
		log.offsets = append(log.offsets, uint32(len(data)-len(scanner.Remaining)))
	}
	log.data = append(log.data, data...)
	return log, !scanner.IsMalformed
}

func (l *outcomeLog) getCount() uint64 { return uint64(len(l.offsets) - l.firstIndex) }

func (l *outcomeLog) getRetainedData() []byte {
	if l.getCount() == 0 {
		return nil
	}
	return l.data[l.offsets[l.firstIndex]:]
}

func (l *outcomeLog) prefetchEnd(burst *cacheline.Burst) {
	if burst.AddBytes(l.data[len(l.data):cap(l.data)], 2*cacheline.Bytes); len(l.offsets) > 0 {
		cacheline.AddValue(burst, &l.offsets[len(l.offsets)-1])
	}
}

func (l *outcomeLog) isOversized(usedBytes int) bool {
	return cap(l.data) > max(16*usedBytes, guaranteedSessionBytes)
}

// reserveBytes makes room at the end of data. If it returns false, no outcome is left. It leaves
// data at most half full, so that moving outcomes costs a constant per byte.
func (l *outcomeLog) reserveBytes(requiredBytes, maxBytes int, isNearLimit bool, shouldPreserve func([]byte) bool) bool {
	oldestIndex := l.firstIndex
	for l.getCount() > 0 && len(l.getRetainedData())+requiredBytes > maxBytes/2 {
		l.firstIndex++
	}
	if shouldPreserve != nil && requiredBytes <= maxBytes/2 {
		l.preserveOutcomes(oldestIndex, maxBytes/preservedDivisor, shouldPreserve)
	}
	retained, data, offsets := l.getRetainedData(), l.data[:0], l.offsets[:0]
	usedBytes := len(retained) + requiredBytes
	shouldShrink := l.isOversized(usedBytes) && (isNearLimit || cap(data) > maxKeptSessionBytes)
	if targetBytes := min(max(4*usedBytes, guaranteedSessionBytes), maxBytes); cap(data) < min(2*usedBytes, targetBytes) || shouldShrink {
		data, offsets = make([]byte, 0, targetBytes), nil
	}
	for _, offset := range l.offsets[l.firstIndex:] {
		offsets = append(offsets, offset-uint32(len(l.data)-len(retained)))
	}
	*l = outcomeLog{data: append(data, retained...), offsets: offsets}
	return usedBytes <= cap(data)
}

// preserveOutcomes takes back the selected outcomes from oldestIndex to firstIndex, the newest first, up to maxBytes.
// Those between them become empty.
func (l *outcomeLog) preserveOutcomes(oldestIndex, maxBytes int, shouldPreserve func([]byte) bool) {
	position := len(l.data) - len(l.getRetainedData())
	for index := l.firstIndex - 1; index >= oldestIndex; index-- {
		encoded := l.data[l.offsets[index]:]
		outcome, encodedBytes := protowire.ConsumeBytes(encoded)
		isPreserved := len(outcome) > 0 && shouldPreserve(outcome)
		if !isPreserved {
			encoded = []byte{0}
			encodedBytes = 1
		}
		maxBytes -= encodedBytes + offsetBytes
		if maxBytes < 0 {
			return
		}
		// No outcome grows, so position never passes the offset of one that is unread.
		position -= encodedBytes
		copy(l.data[position:], encoded[:encodedBytes])
		l.offsets[index] = uint32(position)
		if isPreserved {
			l.firstIndex = index
		}
	}
}

// RecordOutcome stores the outcome of the next sequence of s, which number names, and advances that sequence.
func (t *Table) RecordOutcome(s *Session, number wire.WriteNumber, outcome []byte, logTime time.Duration) {
	log := &s.outcomes
	log.firstIndex = len(log.offsets) - int(min(log.getCount(), number.Sequence-number.FirstUnanswered))
	requiredBytes, previousBytes := protowire.SizeBytes(len(outcome)), cap(log.data)
	hasRoom := len(log.data)+requiredBytes <= previousBytes
	poolBytes := t.getPool(s.id).sharedBytes
	isNearLimit := s.account.sharedBytes >= maxUserBytes/shrinkDivisor || poolBytes >= maxPoolBytes/shrinkDivisor
	if !hasRoom || (isNearLimit && log.isOversized(len(log.getRetainedData())+requiredBytes)) {
		maxBytes := maxSessionBytes
		if s.account.sharedBytes >= maxPoolBytes-poolBytes {
			maxBytes = max(previousBytes, guaranteedSessionBytes)
		}
		hasRoom = log.reserveBytes(requiredBytes, maxBytes, isNearLimit, t.ShouldPreserve)
		t.chargeOutcomes(s, previousBytes, cap(log.data))
	}
	if hasRoom {
		log.offsets, log.data = append(log.offsets, uint32(len(log.data))), protowire.AppendBytes(log.data, outcome)
	}
	s.nextSequence.Add(1)
	s.lastUseTime = logTime
	t.hash += s.secret
}

// chargeOutcomes records a change of the capacity of the buffer of s.
func (t *Table) chargeOutcomes(s *Session, previousBytes, currentBytes int) {
	t.outcomeBytes += currentBytes - previousBytes
	addedBytes := max(currentBytes, guaranteedSessionBytes) - max(previousBytes, guaranteedSessionBytes)
	s.account.sharedBytes += addedBytes
	t.getPool(s.id).sharedBytes += addedBytes
}

// FindOutcome returns the outcome of an executed sequence, or nil if it was dropped. It is valid until RecordOutcome.
func (s *Session) FindOutcome(sequence uint64) []byte {
	log, distance := &s.outcomes, s.nextSequence.Load()-sequence
	if distance > log.getCount() {
		return nil
	}
	outcome, _ := protowire.ConsumeBytes(log.data[log.offsets[len(log.offsets)-int(distance)]:])
	if len(outcome) == 0 {
		return nil
	}
	return outcome
}
