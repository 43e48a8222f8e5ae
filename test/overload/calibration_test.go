package overload

import (
	"time"

	"quorate/internal/bench/procfs"
	"quorate/internal/testutil"
)

// referenceCores is the mean CPU use of a replica without a limit, at twice normalRate from direct clients, on the machine for which the quotas were chosen.
const referenceCores = 0.09

// cpuSample is the CPU time of all replicas at one time.
type cpuSample struct {
	time    time.Time
	cpuTime time.Duration
}

func (h *harness) sampleCPU() cpuSample {
	sample := cpuSample{time: time.Now()}
	for _, replica := range h.Replicas {
		sample.cpuTime += testutil.RequireResult(procfs.ReadUsage(replica.GetPID()))(h.t).CPUTime
	}
	return sample
}

// computeQuotaScale returns the factor by which a quota must grow on this machine for the same capacity. A fixed quota on a
// slow or busy machine does not serve even normalRate, and the burst would be a larger multiple of its capacity than is promised.
func (h *harness) computeQuotaScale(first, last cpuSample) float64 {
	cores := (last.cpuTime - first.cpuTime).Seconds() / last.time.Sub(first.time).Seconds() / float64(len(h.Replicas))
	scale := max(cores/referenceCores, 1)
	h.t.Logf("a replica used %.3f cores without a limit, so quotas are multiplied by %.2f", cores, scale)
	return scale
}
