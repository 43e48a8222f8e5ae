package driver

import (
	"fmt"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

// ReportViolation records a failed check.
func (s *Shard) ReportViolation(violation report.Violation, format string, arguments ...any) {
	s.Run.Findings.ReportViolation(violation, format, arguments...)
}

// CheckDecoding reports a non-nil decoding error as a violation, and returns whether err is nil.
func (s *Shard) CheckDecoding(err error) bool {
	if err != nil {
		s.ReportViolation(report.MalformedResponse, "%v", err)
	}
	return err == nil
}

// CheckValue reports a value that no generator wrote to its key, and returns the value's scheduled send time.
func (s *Shard) CheckValue(keyValue *codec.KeyValue) (scheduledTime time.Duration, isValid bool) {
	timestamp, isValid := codec.VerifyValue(keyValue.Key, keyValue.Value)
	if !isValid {
		s.ReportViolation(report.WrongValue, "key %q at revision %d has a %d-byte value with a wrong checksum",
			keyValue.Key, keyValue.ModRevision, len(keyValue.Value))
	}
	return time.Duration(timestamp - originUnixNanoseconds), isValid
}

// originUnixNanoseconds is the wall time at which the monotonic clock read zero.
var originUnixNanoseconds = time.Now().UnixNano() - int64(clock.ReadMonotonic())

// AdjustWallClock adds offset to the times that values carry. No workload may be running.
func AdjustWallClock(offset time.Duration) {
	originUnixNanoseconds += int64(offset)
}

// AppendValue appends a self-verifying value that carries scheduledTime to other processes.
func AppendValue(buffer, key []byte, size int, scheduledTime time.Duration) []byte {
	return codec.AppendValue(buffer, key, size, originUnixNanoseconds+int64(scheduledTime))
}

// ReadEvent decodes the first of events into event and removes it. It returns false at the end and for a malformed event.
func (s *Shard) ReadEvent(event *codec.Event, events *[]byte) bool {
	if len(*events) == 0 {
		return false
	}
	var err error
	*events, err = event.Decode(*events)
	return s.CheckDecoding(err)
}

// CountCancellation counts the server's cancellation of a watch. Without a compact
// revision or a rejected creation, a Go application would see only a closed channel.
func (s *Shard) CountCancellation(response *codec.WatchResponse) {
	switch {
	case response.CompactRevision > 0:
		s.AddCount(report.WatchCutoffs, 1)
	case response.IsCreated:
		s.CountError(fmt.Errorf("watch was rejected: %s", response.CancelReason))
	default:
		s.ReportViolation(report.SilentCancel, "watch %d was canceled without a compact revision: %q", response.WatchID, response.CancelReason)
	}
}
