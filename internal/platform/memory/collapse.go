package memory

import (
	"os"
	"unsafe"

	"github.com/prometheus/procfs"
)

// CollapsePages moves the program and the present heap to transparent huge pages. A process that mostly
// sleeps finds the TLB empty at every wake-up, and then needs fewer entries (journal/light-load.md).
// Small pages remain wherever the kernel refuses.
func CollapsePages() {
	self, _ := procfs.Self()
	mappings, _ := self.ProcMaps()
	programPath, _ := os.Executable()
	for _, mapping := range mappings {
		heapAddress := uintptr(unsafe.Pointer(mapping))
		if mapping.Pathname == programPath || (mapping.StartAddr <= heapAddress && heapAddress < mapping.EndAddr) {
			collapseRange(mapping.StartAddr, mapping.EndAddr-mapping.StartAddr)
		}
	}
}
