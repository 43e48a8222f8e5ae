package memory

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
)

const growthInterval = time.Second

// CollapseGrowth moves the heap that grows past the reservation to huge pages, until ctx ends. A reservation for
// every size that the heap may reach would cost each start 3 ms and 1 MiB per GiB.
func (r Reservation) CollapseGrowth(ctx context.Context) {
	if len(r) == 0 {
		return
	}
	address := (r[len(r)-1] + pieceBytes) &^ (hugePageBytes - 1)
	mapped := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(mapped)
	for previousBytes := mapped[0].Value.Uint64(); clock.SleepUntilTick(ctx, growthInterval); {
		if metrics.Read(mapped); mapped[0].Value.Uint64() < previousBytes+pieceBytes {
			continue
		}
		previousBytes = mapped[0].Value.Uint64()
		// One page at a time, because the kernel blocks the page faults of other threads meanwhile.
		for end := findWritableEnd(address); address+hugePageBytes <= end; address += hugePageBytes {
			collapseRange(address, hugePageBytes)
		}
	}
}

// findWritableEnd returns the end of the adjacent writable mappings from address on.
func findWritableEnd(address uintptr) uintptr {
	// Without /proc, the list is empty.
	self, _ := procfs.Self()
	mappings, _ := self.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Perms.Write && mapping.StartAddr <= address && address < mapping.EndAddr {
			address = mapping.EndAddr
		}
	}
	return address
}

// collapseRange leaves small pages wherever the kernel refuses.
func collapseRange(address, length uintptr) {
	for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, length, advice)
	}
}
