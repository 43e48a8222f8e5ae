package largeread

import (
	"sync"
	"time"

	"quorate/internal/state/fsm"
)

// revocationCheckInterval bounds the time for which a response that waits for its client retains keys after their view was revoked.
const revocationCheckInterval = 50 * time.Millisecond

// revocationMonitor checks a query between the parts of its response. Its mutex must be held while the query runs.
type revocationMonitor struct {
	mutex sync.Mutex
	// query is nil after stopMonitor.
	query *fsm.Query
	timer *time.Timer
}

// startRevocationMonitor follows MeasureResponse.
func startRevocationMonitor(query *fsm.Query) *revocationMonitor {
	m := &revocationMonitor{query: query}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if query.MayRetainKeys() {
		m.timer = time.AfterFunc(revocationCheckInterval, m.checkQuery)
	}
	return m
}

func (m *revocationMonitor) checkQuery() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.query != nil && !m.query.ReleaseRevokedKeys() {
		m.timer.Reset(revocationCheckInterval)
	}
}

func (m *revocationMonitor) stopMonitor() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.query = nil
}
