package server

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"quorate/internal/platform/budget"
	"quorate/internal/replica"
	"quorate/internal/service/watch"
)

const (
	minMemoryLimitBytes = 128 << 20
	// heapPercent of the memory limit is the peak of a full replica. The rest is for the kernel's socket buffers.
	heapPercent = 90
	// programBytes covers the resident text of the program, and the excess of the heap over its limit within a cycle.
	programBytes = 40 << 20
	// maxQueueBytes covers the pending proposals, the peers' send queues and the WAL's buffer.
	maxQueueBytes = 256 << 20
	// maxEmptyReservationBytes bounds the time and memory that a replica without data spends on huge pages.
	maxEmptyReservationBytes = 9 << 30
)

func (c *Config) getHeapLimitBytes() int64 { return c.MemoryLimitBytes / 100 * heapPercent }

// getCollectorLimitBytes keeps the heap and the program's text within getHeapLimitBytes. A small limit only leaves room
// for the text.
func (c *Config) getCollectorLimitBytes() int64 {
	if c.hasSmallMemory() {
		return min(c.getHeapLimitBytes(), c.MemoryLimitBytes-programBytes)
	}
	return c.getHeapLimitBytes() - programBytes
}

// getCollectorTargetBytes keeps the heap and the program's text within the peak of docs/configuration.md without
// connections and watches.
func (c *Config) getCollectorTargetBytes() int64 {
	return c.getCollectorLimitBytes() - c.getSpareBytes()
}

// getSpareBytes returns the part of getMaxStateBytes that exceeds the state's term in docs/configuration.md. With the
// default sizes, only a limit above 7 GiB has one.
func (c *Config) getSpareBytes() int64 {
	const statePercent = 129
	maxStateBytes := c.getMaxStateBytes()
	if c.hasSmallMemory() || max(c.QuotaBytes, c.HistoryBytes) >= maxStateBytes {
		return 0
	}
	return max(maxStateBytes-(c.QuotaBytes+c.HistoryBytes)/100*statePercent, 0)
}

// getInstallReserveBytes lends a received snapshot the memory of the proposals and send queues, which a follower
// without a current state does not use.
func (c *Config) getInstallReserveBytes() int64 { return min(c.getSpareBytes(), maxQueueBytes) }

// getOutputBytes returns the limit of the process's budget.Budget.
func (c *Config) getOutputBytes() int64 { return min(budget.DefaultLimitBytes, c.MemoryLimitBytes/16) }

func (c *Config) getRetainedLogBytes() int64 {
	return min(replica.DefaultRetainedLogBytes, c.MemoryLimitBytes/32)
}

// getMaxRecoveredBytes returns the size of the log that a start may load, which then shrinks to the retained log.
func (c *Config) getMaxRecoveredBytes() int64 {
	return 4 * min(max(c.SnapshotLogBytes, c.getRetainedLogBytes()), math.MaxInt64/4)
}

// getMaxInflightBytes keeps a follower's backlog, which is eight times as large, within a sixteenth of the limit.
func (c *Config) getMaxInflightBytes() int64 {
	return min(replica.DefaultMaxInflightBytes, c.MemoryLimitBytes/128)
}

// getMaxPendingBytes also bounds the puts with which each replica can exceed the quota.
func (c *Config) getMaxPendingBytes() int64 { return c.MemoryLimitBytes / 32 }

func (c *Config) getMaxHistoryExcessBytes() int64 {
	return min(replica.DefaultMaxHistoryExcessBytes, c.MemoryLimitBytes/128)
}

// hasSmallMemory reports whether the limit lacks room for what does not scale with the quota: the buffers of
// many cores, and the overwritten data that a save keeps while it waits for a WAL segment or paces its writes.
func (c *Config) hasSmallMemory() bool { return c.MemoryLimitBytes < 512<<20 }

// limitCoreCount returns how many of coreCount cores the replica uses.
func (c *Config) limitCoreCount(coreCount int) int {
	const limitBytesPerCore = 32 << 20
	if c.hasSmallMemory() {
		return min(coreCount, int(c.MemoryLimitBytes/limitBytesPerCore))
	}
	return coreCount
}

// getWatchLimits gives watches at most a quarter of the memory that a full replica with the smallest limit does not need.
func (c *Config) getWatchLimits() watch.Limits {
	const fullReplicaBytes, watchesPerMiB = 96 << 20, 512
	limits := watch.GetDefaultLimits(int(c.getOutputBytes()))
	limits.WatchesPerProcess = min(limits.WatchesPerProcess, int((c.MemoryLimitBytes-fullReplicaBytes)>>20)*watchesPerMiB)
	return limits
}

// getMaxStateBytes returns the memory that remains for the state and for the snapshots in transfer.
// The recovered log's share also covers the overwritten data that a periodic save keeps.
func (c *Config) getMaxStateBytes() int64 {
	queueBytes := min(maxQueueBytes, c.MemoryLimitBytes/4)
	return max(c.getHeapLimitBytes()-c.getOutputBytes()-queueBytes-c.getMaxRecoveredBytes(), 1)
}

// getFittingQuotaBytes returns whole MiB. A small memory limit keeps half of the state's memory free, because the
// buffers that do not scale with it would otherwise leave the collector no room.
func (c *Config) getFittingQuotaBytes() int64 {
	stateBytes := c.getMaxStateBytes()
	if c.hasSmallMemory() {
		stateBytes /= 2
	} else {
		stateBytes -= stateBytes / replica.TransferReserveDivisor
	}
	accountedBytes := int64(float64(stateBytes) * 100 / (100 + replica.StateOverheadPercent))
	return max(accountedBytes-c.HistoryBytes, 0) &^ (1<<20 - 1)
}

// getReservedHeapBytes returns the heap that gets huge pages from the start. It covers the saved state and its growth.
func (c *Config) getReservedHeapBytes() int64 {
	// A missing or unreadable directory counts as empty. Opening the replica reports an error.
	entries, _ := os.ReadDir(filepath.Join(c.DataDirectory, replica.SnapshotDirectoryName))
	var savedBytes int64
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			savedBytes += info.Size()
		}
	}
	return max(min(c.QuotaBytes+c.HistoryBytes, maxEmptyReservationBytes), min(2*savedBytes, c.getMaxStateBytes()))
}

// fitMemoryLimit gives the sizes that are zero their defaults, which MemoryLimitBytes can hold at their peak.
// docs/configuration.md has the formula.
func (c *Config) fitMemoryLimit() error {
	if c.MemoryLimitBytes < minMemoryLimitBytes {
		return fmt.Errorf("the memory limit (--memory-limit) is %d bytes, expected at least %d", c.MemoryLimitBytes, minMemoryLimitBytes)
	}
	c.HistoryBytes = cmp.Or(c.HistoryBytes, min(replica.DefaultHistoryBytes, c.MemoryLimitBytes/16))
	c.SnapshotLogBytes = cmp.Or(c.SnapshotLogBytes, min(replica.DefaultSnapshotLogBytes, c.MemoryLimitBytes/32))
	fittingQuotaBytes := c.getFittingQuotaBytes()
	switch {
	case c.QuotaBytes == 0 && fittingQuotaBytes == 0:
		return fmt.Errorf("--history-size of %d bytes and --snapshot-log-size of %d leave no memory for keys under the memory limit of %d; lower them or set --quota",
			c.HistoryBytes, c.SnapshotLogBytes, c.MemoryLimitBytes)
	case c.QuotaBytes == 0:
		c.QuotaBytes = min(c.MemoryLimitBytes/2, fittingQuotaBytes)
	case c.QuotaBytes > fittingQuotaBytes:
		c.Logger.Warn("a full replica can exceed the memory limit with this --quota", "quota", c.QuotaBytes, "fittingQuota", fittingQuotaBytes)
	}
	c.Logger.Info("memory settings", "limit", c.MemoryLimitBytes, "quota", c.QuotaBytes, "historySize", c.HistoryBytes, "snapshotLogSize", c.SnapshotLogBytes)
	return nil
}
