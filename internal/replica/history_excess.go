package replica

import "time"

const (
	// minExcessBytes keeps a small Config.MaxStateBytes from delaying ordinary snapshots.
	minExcessBytes = 256 << 20
	// maxExcessDelay of log time ends the wait for a compaction that does not come, as under a leader with a larger history.
	maxExcessDelay = 30 * time.Second
)

// historyExcess delays a periodic snapshot while the history alone exceeds the replica's memory, as after the replay
// of a burst of copies that release 0.5 has committed. Every later start would otherwise load that history again.
type historyExcess struct {
	// deadline is 0 without an excess.
	deadline time.Duration
}

// delaysSnapshot takes the memory of the store besides its current keys and values, and the log time.
func (h *historyExcess) delaysSnapshot(config *Config, historyBytes int64, now time.Duration) bool {
	switch excessBytes := historyBytes - config.HistoryBytes; {
	case excessBytes <= minExcessBytes/2:
		h.deadline = 0
	case h.deadline == 0 && excessBytes > max(config.MaxStateBytes, minExcessBytes):
		h.deadline = now + maxExcessDelay
	}
	return now < h.deadline
}
