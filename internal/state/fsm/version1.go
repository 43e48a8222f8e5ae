package fsm

import "time"

// This file has the rules that only the log of release 0.1 needs. That log also has no limit on the cost of a write or
// on the keys of a lease, and wire.TxnRequest.DecodeVersion1 decodes its transactions.

// VersionInitial expires one lease per timePerExpiry of log time, but 1 to MaxExpiriesPerEntry in an entry.
const (
	MaxExpiriesPerEntry = 512
	timePerExpiry       = 18 * time.Microsecond
)

// expireLeasesAtVersion1 is expireLeases. The caller holds leaseMutex.
func (m *Machine) expireLeasesAtVersion1(previousTime, logTime time.Duration) {
	for range min(max(logTime/timePerExpiry-previousTime/timePerExpiry, 1), MaxExpiriesPerEntry) {
		expired := m.leases.FindExpired(logTime, false)
		if expired == nil {
			return
		}
		m.expireLease(expired)
	}
}
