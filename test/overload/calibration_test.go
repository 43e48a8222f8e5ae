package overload

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
	"quorate/internal/testutil"
)

const (
	// referenceWakeupCost is the result of measureWakeupCost on a machine where the unscaled quotas serve normalRate.
	referenceWakeupCost = 44 * time.Microsecond
	maxQuotaScale       = 2
	// minReplicaQuotaScale applies on a fast machine, where replicas behind proxies with the unscaled quota would serve the whole burst.
	minReplicaQuotaScale = 0.5
)

// measureWakeupCost returns the CPU time of a short sleep and a message through a pipe, which dominate that of a
// lightly loaded server. It runs none of the product's code, so that a regression there cannot raise a quota.
func measureWakeupCost(t *testing.T) time.Duration {
	const wakeupCount = 2000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	descriptors, message := make([]int, 2), make([]byte, 256)
	testutil.RequireNoError(t, unix.Pipe2(descriptors, unix.O_CLOEXEC))
	defer unix.Close(descriptors[0])
	defer unix.Close(descriptors[1])
	startTime := clock.ReadThreadCPUTime()
	for range wakeupCount {
		// A signal only shortens the sleep.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(100_000)), nil)
		testutil.RequireResult(unix.Write(descriptors[1], message))(t)
		testutil.RequireResult(unix.Read(descriptors[0], message))(t)
	}
	return (clock.ReadThreadCPUTime() - startTime) / wakeupCount
}

// measureQuotaScale returns the factor by which a quota must grow on this machine for the same capacity. A fixed quota on a
// slow machine does not serve even normalRate, and the burst would be a larger multiple of its capacity than is promised.
// The result is at least minScale.
func measureQuotaScale(t *testing.T, minScale float64) float64 {
	cost := measureWakeupCost(t)
	scale := min(max(float64(cost)/float64(referenceWakeupCost), minScale), maxQuotaScale)
	t.Logf("a wakeup costs %v, so quotas are multiplied by %.2f", cost, scale)
	return scale
}
