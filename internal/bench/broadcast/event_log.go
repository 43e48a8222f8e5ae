package broadcast

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/report"
)

const (
	// maxLogBytes is about a minute of changes. A stream that lags by more cannot be checked.
	maxLogBytes = 64 << 20
	// trimIntervalBytes is how much is appended between two removals of what all streams have passed.
	trimIntervalBytes = 1 << 20
)

var errCheckerWindow = errors.New("a stream lags by more than the checker retains")

// eventLog is the sequence of encoded events that every stream of a shard must deliver. The first
// stream to deliver an event has it decoded, checked and appended. All others are compared with
// those bytes, which checks each delivery at the speed of memcmp, wherever their messages begin and end.
type eventLog struct {
	// entries[i] describes the event that ends at position firstPosition+i. entries[0] has no bytes in encoded.
	entries       []logEntry
	firstPosition int
	// encoded holds the bytes from offset entries[0].endOffset on.
	encoded        []byte
	nextTrimOffset int
	keyStates      []keyState
}

type logEntry struct {
	endOffset     int
	revision      int64
	scheduledTime time.Duration
}

type keyState struct {
	version, modRevision int64
}

func newEventLog(initial *codec.Response) eventLog {
	log := eventLog{entries: []logEntry{{revision: initial.Revision}}}
	for _, keyValue := range initial.KeyValues {
		log.keyStates = append(log.keyStates, keyState{keyValue.Version, keyValue.ModRevision})
	}
	return log
}

func (l *eventLog) getEntry(position int) *logEntry {
	return &l.entries[position-l.firstPosition]
}

// checkEvents checks the events that a stream delivers after position start, and returns its new position.
func (s *broadcastShard) checkEvents(start int, events []byte) (end int, isValid bool) {
	log := &s.log
	startOffset := log.getEntry(start).endOffset
	expected := log.encoded[startOffset-log.entries[0].endOffset:]
	knownLength := min(len(expected), len(events))
	later := log.entries[start-log.firstPosition:]
	knownCount, isBoundary := slices.BinarySearchFunc(later, startOffset+knownLength, func(entry logEntry, offset int) int {
		return cmp.Compare(entry.endOffset, offset)
	})
	if !isBoundary || !bytes.Equal(events[:knownLength], expected[:knownLength]) {
		s.ReportViolation(report.WatchGap, "two streams delivered different events after revision %d", later[0].revision)
		return 0, false
	}
	end = start + knownCount
	var event codec.Event
	for rest := events[knownLength:]; len(rest) > 0; end++ {
		encoded := rest
		if !s.ReadEvent(&event, &rest) || !s.appendEvent(&event, encoded[:len(encoded)-len(rest)]) {
			return 0, false
		}
	}
	if log.getEntry(end).endOffset >= log.nextTrimOffset {
		s.trimLog(start)
	}
	return end, true
}

func (s *broadcastShard) appendEvent(event *codec.Event, encoded []byte) bool {
	log := &s.log
	last := log.entries[len(log.entries)-1]
	index, isValid := codec.ParseKey(event.Key, s.keys.Prefix)
	switch {
	case !isValid || index >= keyCount || event.IsDelete:
		s.ReportViolation(report.WrongValue, "watch delivered key %q (delete: %t)", event.Key, event.IsDelete)
		return false
	case event.ModRevision <= last.revision:
		s.ReportViolation(report.WatchOrder, "watch delivered revision %d after %d", event.ModRevision, last.revision)
		return false
	case event.Version != log.keyStates[index].version+1:
		s.ReportViolation(report.WatchGap, "watch delivered %q with version %d after version %d", event.Key, event.Version, log.keyStates[index].version)
		return false
	}
	scheduledTime, isValid := s.CheckValue(&event.KeyValue)
	if isValid {
		log.keyStates[index] = keyState{event.Version, event.ModRevision}
		log.encoded = append(log.encoded, encoded...)
		log.entries = append(log.entries, logEntry{last.endOffset + len(encoded), event.ModRevision, scheduledTime})
	}
	return isValid
}

// trimLog removes what every stream has delivered, but nothing after position limit. It ends streams that lag too far.
func (s *broadcastShard) trimLog(limit int) {
	log := &s.log
	endOffset := log.entries[len(log.entries)-1].endOffset
	for _, w := range s.streams {
		switch {
		case w.hasEnded:
		case endOffset-log.getEntry(w.position).endOffset > maxLogBytes:
			s.CountError(errCheckerWindow)
			w.endStream()
		default:
			limit = min(limit, w.position)
		}
	}
	log.encoded = slices.Delete(log.encoded, 0, log.getEntry(limit).endOffset-log.entries[0].endOffset)
	log.entries = slices.Delete(log.entries, 0, limit-log.firstPosition)
	log.firstPosition, log.nextTrimOffset = limit, endOffset+trimIntervalBytes
}
