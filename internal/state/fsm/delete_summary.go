package fsm

import "bytes"

// minLargeDeleteKeyCount is above what releasing a lock or finishing a job deletes.
const minLargeDeleteKeyCount = 100

// DeleteSummary describes the deletions of one command for the audit log. It is not part of the state.
type DeleteSummary struct {
	// Key and End are the first range that held a key.
	Key, End []byte
	KeyCount int64
}

func (s *DeleteSummary) addRange(key, end []byte, keyCount int64) {
	if s.KeyCount == 0 {
		s.Key, s.End = append(s.Key[:0], key...), append(s.End[:0], end...)
	}
	s.KeyCount += keyCount
}

func (s *DeleteSummary) copyIfLarge() *DeleteSummary {
	if s.KeyCount < minLargeDeleteKeyCount {
		return nil
	}
	return &DeleteSummary{Key: bytes.Clone(s.Key), End: bytes.Clone(s.End), KeyCount: s.KeyCount}
}
