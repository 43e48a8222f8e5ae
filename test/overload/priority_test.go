package overload

import (
	"errors"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"quorate/internal/testutil"
)

// raiseClientPriority keeps other processes from delaying the clients in this one, whose delay a test would attribute
// to the servers (journal/starved-load-generator.md). The servers must be running, or they would inherit the priority.
// No other test may be running in this process. Without CAP_SYS_NICE, the test continues at its priority.
func raiseClientPriority(t *testing.T) {
	// The system call getpriority returns niceOffset minus the nice value.
	const minNiceValue, niceOffset = -20, 20
	initialNiceValue := niceOffset - testutil.RequireResult(unix.Getpriority(unix.PRIO_PROCESS, 0))(t)
	setNiceValue(t, minNiceValue)
	t.Cleanup(func() { setNiceValue(t, initialNiceValue) })
}

// setNiceValue changes each thread, because Linux has no nice value for a process. New threads inherit it.
func setNiceValue(t *testing.T, niceValue int) {
	for _, thread := range testutil.RequireResult(os.ReadDir("/proc/self/task"))(t) {
		threadID := testutil.RequireResult(strconv.Atoi(thread.Name()))(t)
		if err := unix.Setpriority(unix.PRIO_PROCESS, threadID, niceValue); err != nil && !errors.Is(err, unix.ESRCH) {
			t.Logf("set the nice value of thread %d to %d: %v", threadID, niceValue, err)
			return
		}
	}
}
