package clients

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The test takes the role of a `lock` process that was paused between the start of its guard and the first schedule.
func TestGuardStartsNoCommandAfterItsScheduleHasPassed(t *testing.T) {
	t.Parallel()
	for remainingTime, expectedOutput := range map[time.Duration]string{-time.Second: "", time.Hour: "started\n"} {
		scheduleEnd, schedulePipe, err := os.Pipe()
		testutil.RequireNoError(t, err)
		reportPipe, reportEnd, err := os.Pipe()
		testutil.RequireNoError(t, err)
		testutil.RequireResult(schedulePipe.WriteString("{}\n"))(t)
		endTime := clock.ReadBootTime() + remainingTime
		testutil.RequireNoError(t, binary.Write(schedulePipe, binary.NativeEndian, struct {
			TerminateTime, KillTime, GracePeriod time.Duration
			IsForeground, IsSuspendable          bool
			StopCount                            uint32
			IsOutputOpen, FollowsStop            bool
			InterruptCount                       uint32
		}{TerminateTime: endTime, KillTime: endTime}))
		guard := cluster.BuildCommand(t.Context(), nil, "lock-guard", "3", "4", "echo", "started")
		guard.ExtraFiles = []*os.File{scheduleEnd, reportEnd}
		if output, err := guard.Output(); string(output) != expectedOutput || (err == nil) != (remainingTime > 0) {
			t.Errorf("with %v remaining, the guard gave the output %q and the error %v, expected %q", remainingTime, output, err, expectedOutput)
		}
		for _, pipe := range []*os.File{scheduleEnd, schedulePipe, reportPipe, reportEnd} {
			testutil.RequireNoError(t, pipe.Close())
		}
	}
}

func TestWriteToClusterOfOuterLockIsFencedByThatLock(t *testing.T) {
	t.Parallel()
	outer, inner := cluster.Start(t, cluster.Options{ReplicaCount: 1}), cluster.Start(t, cluster.Options{ReplicaCount: 1})
	environmentPath := filepath.Join(t.TempDir(), "environment")
	// The parent of the shell is a guard, and so the binary under test.
	holder := startCommand(t, outer, "lock", "outer", "--ttl", "5m", "--", "sh", "-c", `exec "/proc/$PPID/exe" "$@"`, "sh",
		"lock", "inner", "--ttl", "5m", "--endpoints", inner.GetEndpoints()[0], "--",
		"sh", "-c", `env | grep ^QUORATE_ > "$0"; echo started; exec sleep 90`, environmentPath)
	holder.WaitForLog("started")
	environment, err := os.ReadFile(environmentPath)
	testutil.RequireNoError(t, err)
	expectPutExitCode := func(expectedCode int) {
		put := cluster.BuildCommand(t.Context(), nil, "put", "key", "value", "--endpoints", outer.GetEndpoints()[0])
		put.Env = append(put.Environ(), strings.Fields(string(environment))...)
		if output, _ := put.CombinedOutput(); put.ProcessState.ExitCode() != expectedCode {
			t.Errorf("put exited with %d, expected %d: %s", put.ProcessState.ExitCode(), expectedCode, output)
		}
	}
	expectPutExitCode(0)
	_, err = cluster.RunQuorate("del", "--prefix", "outer/", "--endpoints", outer.GetEndpoints()[0])
	testutil.RequireNoError(t, err)
	expectPutExitCode(76)
}
