package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/launcher"
	"quorate/internal/testutil"
)

// cpuLimitVariable holds "PID CORES", and makes the test binary run enforceCPULimit.
// In the test's own process, the limiter would wait behind the load that the test generates.
const cpuLimitVariable = "RUN_CPU_LIMITER"

// LimitCPU restricts the process to cores of CPU time per second until removeLimit is called or the test ends.
// It acts like a cgroup's quota, but uses SIGSTOP and so needs no privilege.
func (p *Process) LimitCPU(cores float64) (removeLimit func()) {
	p.t.Helper()
	limiter := launcher.BindToParent(exec.Command(testutil.RequireResult(os.Executable())(p.t)))
	limiter.Env = []string{fmt.Sprint(cpuLimitVariable, "=", p.GetPID(), " ", cores), "GOMAXPROCS=1"}
	testutil.RequireNoError(p.t, limiter.Start())
	removeLimit = sync.OnceFunc(func() {
		_, _ = limiter.Process.Kill(), limiter.Wait()
		p.Resume()
	})
	p.t.Cleanup(removeLimit)
	return removeLimit
}

// enforceCPULimit returns when the process has exited.
func enforceCPULimit(setting string) {
	const period, checkInterval, maxOverrunCount = 50 * time.Millisecond, 200 * time.Microsecond, 6
	var pid int32
	var cores float64
	if _, err := fmt.Sscan(setting, &pid, &cores); err != nil {
		panic(fmt.Sprintf("parse %s=%q: %v", cpuLimitVariable, setting, err))
	}
	// This is the result of clock_getcpuclockid(3).
	clockID, quota := ^pid<<3|2, time.Duration(cores*float64(period))
	var allowedTime time.Duration
	for periodEnd := time.Now(); ; {
		var reading unix.Timespec
		if unix.ClockGettime(clockID, &reading) != nil {
			return
		}
		usedTime := time.Duration(reading.Nano())
		if time.Now().After(periodEnd) {
			// Unused time is discarded. An overrun is charged for at most maxOverrunCount periods, so that a late check causes no long pause.
			allowedTime, periodEnd = min(max(allowedTime, usedTime-maxOverrunCount*quota), usedTime)+quota, time.Now().Add(period)
			if usedTime < allowedTime {
				_ = syscall.Kill(int(pid), syscall.SIGCONT)
			}
		}
		if usedTime < allowedTime {
			// time.Sleep rounds up to a millisecond.
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(checkInterval))), nil)
		} else {
			_ = syscall.Kill(int(pid), syscall.SIGSTOP)
			time.Sleep(time.Until(periodEnd))
		}
	}
}
