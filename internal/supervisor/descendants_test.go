package supervisor

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"quorate/internal/testutil"
)

// The scan has seen an earlier process, whose ID and group ID an unrelated process has taken before the binding.
func TestGroupWithReusedIDIsNotBound(t *testing.T) {
	unrelated := exec.CommandContext(t.Context(), "sleep", "90")
	unrelated.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	testutil.RequireNoError(t, unrelated.Start())
	bindings := groupBindings{}
	descendants := newDescendantSet(os.Getpid(), 0)
	descendants.scanProcesses()
	record := descendants.processes[unrelated.Process.Pid]
	if descendants.groupMemberIDs[record.groupID] != unrelated.Process.Pid {
		t.Fatalf("the groups are %v, expected that of process %d", descendants.groupMemberIDs, unrelated.Process.Pid)
	}
	record.startTime--
	descendants.processes[unrelated.Process.Pid] = record
	bindings.bindScannedGroups(descendants)
	for _, pipeEnds := range bindings {
		_, _ = syscall.Close(pipeEnds[0]), syscall.Close(pipeEnds[1])
	}
	testutil.RequireNoError(t, unrelated.Process.Signal(syscall.SIGTERM))
	if err := unrelated.Wait(); unrelated.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
		t.Fatalf("the unrelated process ended with %v, expected SIGTERM", err)
	}
}
