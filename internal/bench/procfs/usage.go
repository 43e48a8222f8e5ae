// Package procfs reads the CPU time and memory of local processes.
package procfs

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Usage is one reading of a process.
type Usage struct {
	// ID, which a Meter sets, is the process ID and the start time.
	ID string
	// CPUTime is the user and system time of all threads since the process started.
	CPUTime       time.Duration
	ResidentBytes int64
}

// ReadUsage reads the usage of the process pid.
func ReadUsage(pid int) (Usage, error) {
	// This is the ID that clock_getcpuclockid(3) returns. The clock has nanosecond
	// resolution, while /proc/PID/stat counts in steps of 10 ms.
	clockID := int32(^pid<<3 | 2)
	var cpuTime unix.Timespec
	if err := unix.ClockGettime(clockID, &cpuTime); err != nil {
		return Usage{}, fmt.Errorf("read CPU clock of process %d: %w", pid, err)
	}
	statm, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	if err != nil {
		return Usage{}, err
	}
	var totalPages, residentPages int64
	if _, err := fmt.Sscan(string(statm), &totalPages, &residentPages); err != nil {
		return Usage{}, fmt.Errorf("parse statm of process %d: %w", pid, err)
	}
	return Usage{CPUTime: time.Duration(cpuTime.Nano()), ResidentBytes: residentPages * int64(os.Getpagesize())}, nil
}

// Meter accumulates the usage of a group of processes between calls of Sample.
// A process that exits keeps its last reading.
type Meter struct {
	pids         []int
	ids          []string
	first, last  []time.Duration
	peakResident []int64
}

// StartMeter takes the first reading of pids.
func StartMeter(pids []int) *Meter {
	meter := &Meter{pids: pids, last: make([]time.Duration, len(pids)), peakResident: make([]int64, len(pids))}
	for _, pid := range pids {
		var statistics procfs.ProcStat
		if process, err := procfs.NewProc(pid); err == nil {
			statistics, _ = process.Stat()
		}
		meter.ids = append(meter.ids, fmt.Sprintf("%d/%d", pid, statistics.Starttime))
	}
	meter.SampleUsage()
	meter.first = append(meter.first, meter.last...)
	return meter
}

// SampleUsage takes another reading.
func (m *Meter) SampleUsage() {
	for index, pid := range m.pids {
		if usage, err := ReadUsage(pid); err == nil {
			m.last[index] = usage.CPUTime
			m.peakResident[index] = max(m.peakResident[index], usage.ResidentBytes)
		}
	}
}

// GetUsages returns, for each process, the CPU time since StartMeter and the largest resident size sampled.
func (m *Meter) GetUsages() []Usage {
	usages := make([]Usage, len(m.pids))
	for index := range usages {
		usages[index] = Usage{ID: m.ids[index], CPUTime: m.last[index] - m.first[index], ResidentBytes: m.peakResident[index]}
	}
	return usages
}
