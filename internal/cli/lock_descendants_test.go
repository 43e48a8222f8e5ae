package cli

import (
	"math"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"quorate/internal/testutil"
)

// A pipe gets an unrelated owner if a group's ID is reused between a scan and bindGroup.
func TestScanUnbindsUnrelatedGroup(t *testing.T) {
	unrelated := exec.CommandContext(t.Context(), "sleep", "90")
	unrelated.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	testutil.RequireNoError(t, unrelated.Start())
	bindings := groupBindings{}
	testutil.RequireNoError(t, bindings.bindGroup(unrelated.Process.Pid))
	bindings.bindDescendants(newDescendantSet(os.Getpid(), math.MaxUint64))
	for _, pipeEnds := range bindings {
		_, _ = syscall.Close(pipeEnds[0]), syscall.Close(pipeEnds[1])
	}
	testutil.RequireNoError(t, unrelated.Process.Signal(syscall.SIGTERM))
	if err := unrelated.Wait(); unrelated.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
		t.Fatalf("the unrelated process ended with %v, expected SIGTERM", err)
	}
}
