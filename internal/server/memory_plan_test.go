package server

import (
	"log/slog"
	"testing"
)

// The sizes are those of docs/configuration.md.
func TestDefaultsFitMemoryLimit(t *testing.T) {
	for _, expected := range []struct{ limitMiB, quotaMiB, historyMiB int64 }{
		{128, 15, 8}, {1 << 10, 303, 64}, {3 << 10, 1305, 192}, {7 << 10, 3584, 448}, {8 << 10, 4096, 512},
		{20 << 10, 10 << 10, 1024}, {1 << 20, 512 << 10, 1024},
	} {
		config := Config{MemoryLimitBytes: expected.limitMiB << 20, Logger: slog.New(slog.DiscardHandler)}
		if err := config.fitMemoryLimit(); err != nil || config.QuotaBytes>>20 != expected.quotaMiB || config.HistoryBytes>>20 != expected.historyMiB {
			t.Errorf("error is %v, quota is %d MiB and history is %d MiB, expected %+v", err, config.QuotaBytes>>20, config.HistoryBytes>>20, expected)
		}
	}
}

func TestSettingsWithoutMemoryForKeysAreRefused(t *testing.T) {
	for _, config := range []Config{{MemoryLimitBytes: 64 << 20}, {MemoryLimitBytes: 1 << 30, HistoryBytes: 1 << 30}} {
		if config.fitMemoryLimit() == nil {
			t.Errorf("MemoryLimitBytes %d with HistoryBytes %d is accepted, expected an error", config.MemoryLimitBytes, config.HistoryBytes)
		}
	}
}

func TestQueuesFollowMemoryLimit(t *testing.T) {
	for _, expected := range []struct{ limitMiB, inflightMiB, pendingMiB int64 }{{128, 1, 4}, {1 << 10, 8, 32}, {8 << 10, 8, 256}} {
		config := Config{MemoryLimitBytes: expected.limitMiB << 20}
		if inflightMiB, pendingMiB := config.getMaxInflightBytes()>>20, config.getMaxPendingBytes()>>20; inflightMiB != expected.inflightMiB || pendingMiB != expected.pendingMiB {
			t.Errorf("MaxInflightBytes is %d MiB and MaxPendingBytes %d MiB, expected %+v", inflightMiB, pendingMiB, expected)
		}
	}
}

func TestSmallMemoryLimitLowersFixedSizes(t *testing.T) {
	type sizes struct {
		collectorMiB, historyExcessMiB int64
		watchCount                     int
	}
	for limitMiB, expected := range map[int64]sizes{128: {88, 1, 1 << 14}, 256: {216, 2, 1 << 16}, 1 << 10: {881, 8, 1 << 18}, 32 << 10: {29451, 8, 1 << 21}} {
		config := Config{MemoryLimitBytes: limitMiB << 20}
		if actual := (sizes{config.getCollectorLimitBytes() >> 20, config.getMaxHistoryExcessBytes() >> 20, config.getWatchLimits().WatchesPerProcess}); actual != expected {
			t.Errorf("the sizes for %d MiB are %+v, expected %+v", limitMiB, actual, expected)
		}
	}
}

func TestCollectorAndTransfersStayWithinFormula(t *testing.T) {
	for _, config := range []Config{
		{MemoryLimitBytes: 1 << 30}, {MemoryLimitBytes: 3 << 30}, {MemoryLimitBytes: 8 << 30}, {MemoryLimitBytes: 64 << 30},
		{MemoryLimitBytes: 64 << 30, QuotaBytes: 2 << 30},
	} {
		config.Logger = slog.New(slog.DiscardHandler)
		if err := config.fitMemoryLimit(); err != nil {
			t.Fatal(err)
		}
		stateBytes := (config.QuotaBytes + config.HistoryBytes) * 129 / 100
		peakBytes := stateBytes + 4*config.SnapshotLogBytes + config.getOutputBytes() + 256<<20
		// The differences are those of rounding.
		const maxDifferenceBytes = 1 << 10
		for name, differenceBytes := range map[string]int64{
			"the collector's target":  peakBytes - programBytes - config.getCollectorTargetBytes(),
			"the memory of the state": stateBytes - (config.getMaxStateBytes() - config.getSpareBytes()),
		} {
			if differenceBytes < 0 || differenceBytes > maxDifferenceBytes {
				t.Errorf("with a limit of %d and a quota of %d, %s is %d bytes below the formula, expected 0 to %d",
					config.MemoryLimitBytes, config.QuotaBytes, name, differenceBytes, maxDifferenceBytes)
			}
		}
	}
}
