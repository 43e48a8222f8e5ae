package fsm

import (
	"bytes"

	"quorate/internal/state/command"
)

// minLargeDeleteKeyCount is above what releasing a lock or finishing a job deletes.
const minLargeDeleteKeyCount = 100

// DeleteSummary describes the deletions of one command for the audit log. It is not part of the state.
type DeleteSummary struct {
	// Key and End are the first range that held a key, or the first key of a revoked lease.
	Key, End []byte
	KeyCount int64
}

func (s *DeleteSummary) addRange(key, end []byte, keyCount int64) {
	if s.KeyCount == 0 {
		s.Key, s.End = append(s.Key[:0], key...), append(s.End[:0], end...)
	}
	s.KeyCount += keyCount
}

// LargeDeleteObserver is told of a large delete for whose result no local client waits. It must not block or keep summary.
type LargeDeleteObserver func(userName string, revision int64, summary *DeleteSummary)

// ObserveLargeDeletes must precede the first entry. Replayed deletes are reported too, because a crash may have preceded their first report.
func (m *Machine) ObserveLargeDeletes(observer LargeDeleteObserver) { m.largeDeleteObserver = observer }

func (m *Machine) reportLargeDelete(c *command.Decoded) {
	if m.largeDeleteObserver != nil {
		m.largeDeleteObserver(string(c.Name), m.store.GetRevision(), &m.executor.deletions)
	}
}

func (s *DeleteSummary) isLarge() bool { return s.KeyCount >= minLargeDeleteKeyCount }

func (s *DeleteSummary) copyIfLarge() *DeleteSummary {
	if !s.isLarge() {
		return nil
	}
	return &DeleteSummary{Key: bytes.Clone(s.Key), End: bytes.Clone(s.End), KeyCount: s.KeyCount}
}
