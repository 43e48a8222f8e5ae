package procfs

import "github.com/prometheus/procfs"

// ReadStealSeconds returns the time, summed over all cores, for which the hypervisor has
// run other guests while this one had work. It is 0 if the kernel does not report it.
func ReadStealSeconds() float64 {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, _ := filesystem.Stat()
	return statistics.CPUTotal.Steal
}
