package replica

import "testing"

func TestMaxPendingBytesLimitsLargeCommandsOnly(t *testing.T) {
	const maxPendingBytes, valueBytes = 32 << 20, 1 << 20
	countAdmitted := func(config Config, commandCount, valueBytes int) int {
		r := startReplica(t, config)
		g := r.proposePuts(1, PriorityNormal, commandCount, valueBytes)
		r.stepUntilIdle()
		r.requireNoPendingCost(g)
		return commandCount - len(g.refusals)
	}
	newSmallConfig := func() Config {
		config := newTestConfig()
		config.MaxPendingBytes = maxPendingBytes
		return config
	}
	// One client can use about a quarter.
	if count := countAdmitted(newSmallConfig(), 20, valueBytes); count < 5 || count > maxPendingBytes/3/valueBytes {
		t.Errorf("%d large commands were admitted, expected 5 to %d", count, maxPendingBytes/3/valueBytes)
	}
	if count := countAdmitted(newSmallConfig(), 30_000, 8); count != 30_000 {
		t.Errorf("%d small commands were admitted, expected all 30,000", count)
	}
}
