package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"quorate/internal/testutil"
)

// quotaPeriodMicroseconds is the kernel's default.
const quotaPeriodMicroseconds = 100_000

// LimitCPU puts the process in a cgroup with a quota of cores until removeLimit is called or the test ends. It needs root.
// SIGSTOP would need no privilege, but it and SIGCONT wake every thread, which can cost more than a small quota (journal/audit.md).
func (p *Process) LimitCPU(cores float64) (removeLimit func()) {
	p.t.Helper()
	rootDirectory, quotaFileName := "/sys/fs/cgroup/cpu", "cpu.cfs_quota_us"
	if _, err := os.Stat("/sys/fs/cgroup/cgroup.controllers"); err == nil {
		rootDirectory, quotaFileName = "/sys/fs/cgroup", "cpu.max"
	}
	writeNumber := func(directory, fileName string, number int) error {
		return os.WriteFile(filepath.Join(directory, fileName), []byte(strconv.Itoa(number)), 0)
	}
	pid := p.GetPID()
	directory := testutil.RequireResult(os.MkdirTemp(rootDirectory, fmt.Sprint("quorate-test-", pid, "-")))(p.t)
	removeLimit = sync.OnceFunc(func() {
		// The move fails if the process has exited.
		_ = writeNumber(rootDirectory, "cgroup.procs", pid)
		if err := os.Remove(directory); err != nil {
			p.t.Errorf("remove the CPU limit of %s: %v", p.Name, err)
		}
	})
	p.t.Cleanup(removeLimit)
	testutil.RequireNoError(p.t, errors.Join(writeNumber(directory, quotaFileName, int(cores*quotaPeriodMicroseconds)), writeNumber(directory, "cgroup.procs", pid)))
	return removeLimit
}
