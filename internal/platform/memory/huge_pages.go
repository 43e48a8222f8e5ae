package memory

import (
	"bytes"
	"os"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const pieceBytes = 8 << 20

// Reservation holds the ascending addresses of the pieces, each of pieceBytes, into which the heap will grow.
type Reservation []uintptr

const hugePageSettingPath = "/sys/kernel/mm/transparent_hugepage/enabled"

// RequestHugePages makes the next heapBytes of heap growth use transparent huge pages, on a
// kernel that gives them only on request. The kernel frees a killed process's memory before it
// closes the sockets, so with small pages a large replica's peers learn of its death late
// (journal/memory-settings.md).
//
// The runtime has no such option. But it never unmaps heap, so the advice stays on a freed allocation.
func RequestHugePages(heapBytes int64) Reservation {
	setting, err := os.ReadFile(hugePageSettingPath)
	if err != nil || IsRaceBuild() || !bytes.Contains(setting, []byte("[madvise]")) {
		return nil
	}
	var system unix.Sysinfo_t
	var addressLimit unix.Rlimit
	// Under an address space limit, the reservation would take the space that thread stacks and other mappings need.
	if unix.Sysinfo(&system) != nil || unix.Getrlimit(unix.RLIMIT_AS, &addressLimit) != nil || addressLimit.Cur != unix.RLIM_INFINITY {
		return nil
	}
	length := int(min(heapBytes, int64(system.Totalram)*int64(system.Unit)/2))
	// The runtime treats a refused mapping as fatal, so the data and commit limits are probed first, with room for other mappings.
	probe, err := unix.Mmap(-1, 0, length+length/2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(probe) != nil {
		return nil
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var reservation Reservation
	for _, piece := range allocateUntouched(length) {
		// Small pages remain if the advice fails.
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE)
		reservation = append(reservation, uintptr(unsafe.Pointer(&piece[0])))
	}
	debug.FreeOSMemory()
	slices.Sort(reservation)
	return reservation
}

// allocateUntouched returns page-aligned pieces that are almost all not resident. One large
// allocation would not do: the runtime clears all of it if its first page was ever used.
func allocateUntouched(totalBytes int) [][]byte {
	pieces := make([][]byte, totalBytes/pieceBytes)
	for index := range pieces {
		pieces[index] = make([]byte, pieceBytes)
	}
	return pieces
}

// IsRaceBuild reports whether the race detector is on, which shadows every allocation.
func IsRaceBuild() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
