package lease

import "time"

// Under overload, a renewal lasts extensionFactor times the TTL, up to MaxExtendedTTLSeconds. Both determine how entries
// of cluster version 6 apply.
const (
	extensionFactor = 3
	// MaxExtendedTTLSeconds is the TTL from which a lease is never extended. The default delay of a restore must be at
	// least as long, because a backup lacks the extensions that follow it.
	MaxExtendedTTLSeconds = 30
)

// GetExtendedTTLSeconds returns the longest time that a renewal can promise to a lease of ttlSeconds.
func GetExtendedTTLSeconds(ttlSeconds int64) int64 {
	return max(ttlSeconds, min(extensionFactor*ttlSeconds, MaxExtendedTTLSeconds))
}

// Extend is Renew for GetExtendedTTLSeconds.
func (t *Table) Extend(lease *Lease, logTime time.Duration) {
	t.hash ^= lease.computeHash()
	lease.Deadline = max(lease.Deadline, computeDeadline(GetExtendedTTLSeconds(lease.TTLSeconds), logTime))
	t.hash ^= lease.computeHash()
}

// GetPromisedSeconds returns the TTL for the response to a renewal at logTime, which has been applied. It exceeds
// TTLSeconds while an extension lasts.
func (r Record) GetPromisedSeconds(logTime time.Duration) int64 {
	return max(r.TTLSeconds, int64((r.Deadline-logTime)/time.Second))
}
