package fsm

// This file is the one place that adds up the memory of the state. TestDataBytesIncludeEveryTable fails for a table of
// Machine that it omits. The sum differs between replicas, so apply must not decide by it.

// uncountedBytes of sessions and spare memory belong to the fixed part of a replica's memory. So a small quota
// stays free for data, and deleting all data empties it.
const uncountedBytes = 16 << 20

// GetDataBytes returns the size that the quota limits: the current keys and values, their overhead, the users and
// roles, and all tables. Any goroutine may call it.
func (m *Machine) GetDataBytes() int64 {
	return m.store.GetSizes().LiveBytes + m.GetAuthState().GetBytes() + m.tableBytes.Load()
}

// publishTableBytes must follow each change of a table, before a client can learn of it.
func (m *Machine) publishTableBytes() {
	spareBytes := m.store.GetSpareBytes() + m.leases.GetSpareBytes()
	byteCount := m.leases.GetBytes() + m.locks.GetBytes() + m.lockCalls.GetBytes() + m.queues.GetBytes() +
		max(m.sessions.GetBytes()+spareBytes-uncountedBytes, 0)
	// Readers load it for every write, so an unchanged value must not take their cache line.
	if byteCount != m.tableBytes.Load() {
		m.tableBytes.Store(byteCount)
	}
}
