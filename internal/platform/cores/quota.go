package cores

import (
	"math"
	"sync/atomic"
)

// quotaBits holds the float64 of GetQuota.
var quotaBits atomic.Uint64

// GetQuota returns the CPU quota of the process in cores, or 0 if none is known.
func GetQuota() float64 { return math.Float64frombits(quotaBits.Load()) }

// SetQuota sets the result of GetQuota. eventloop.NewThreads keeps it current.
func SetQuota(quota float64) { quotaBits.Store(math.Float64bits(quota)) }

// CountDisabledSlots returns how many of the slotCount slots of a concurrency limit must stay free,
// so that slotsPerCore remain for each core of the current quota, and at least minSlotCount.
func CountDisabledSlots(slotCount int, slotsPerCore float64, minSlotCount int) int {
	quota := GetQuota()
	if quota == 0 {
		return 0
	}
	return max(slotCount-max(int(slotsPerCore*quota), minSlotCount), 0)
}
