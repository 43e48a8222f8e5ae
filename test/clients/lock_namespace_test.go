package clients

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// unprivilegedPrefix keeps CAP_DAC_OVERRIDE only until the user namespace, for access to the test binary.
var unprivilegedPrefix = []string{
	"setpriv", "--reuid", "65533", "--regid", "65533", "--clear-groups",
	"--inh-caps", "+dac_override", "--ambient-caps", "+dac_override", "--pdeathsig", "keep",
}

func startNamespaceCluster(t *testing.T) *cluster.Cluster {
	if os.Geteuid() != 0 {
		t.Skip("a PID namespace needs root, or user namespaces")
	}
	return cluster.Start(t, cluster.Options{ReplicaCount: 1})
}

func findGuardID(t *testing.T, lockID int) int {
	for _, process := range testutil.RequireResult(procfs.AllProcs())(t) {
		if stat, err := process.Stat(); err == nil && stat.PPID == lockID {
			return process.PID
		}
	}
	t.Fatalf("process %d has no child", lockID)
	return 0
}

// The worker has another user and a new group, ignores SIGTERM, and holds a file lock for as long as it runs.
func TestPIDNamespaceEndsAllProcesses(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(holder *cluster.Process, guardID int){
		"BothKilled": func(holder *cluster.Process, guardID int) {
			holder.Pause()
			_ = syscall.Kill(guardID, syscall.SIGKILL)
			holder.SendSignal(syscall.SIGKILL)
		},
		"GuardKilled": func(_ *cluster.Process, guardID int) { _ = syscall.Kill(guardID, syscall.SIGKILL) },
		"LockKilled":  func(holder *cluster.Process, _ int) { holder.SendSignal(syscall.SIGKILL) },
		"LockPaused":  func(holder *cluster.Process, _ int) { holder.Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, path := startNamespaceCluster(t), filepath.Join(t.TempDir(), "worker")
			holder := cluster.NewProcess(t, "lock", "lock", "job", "--pid-namespace", "--ttl", otherUserTTL.String(),
				"--endpoints", c.GetEndpoints()[0], "--", "sh", "-c",
				`exec 9>"$0"; flock 9; trap "" TERM; setsid setpriv --reuid 65534 sh -c 'echo started; exec sleep 90' & wait`, path)
			holder.CommandPrefix = []string{"setpriv", "--bounding-set", "-kill", "--pdeathsig", "keep"}
			holder.Start()
			holder.WaitForLog("started")
			injectFault(holder, findGuardID(t, holder.GetPID()))
			expectExit(t, startCommand(t, c, "lock", "job", "--", "flock", "--nonblock", path, "echo", "alone"), 0, "alone")
		})
	}
}

func TestPIDNamespaceKeepsExitCodeAndDropsCapabilities(t *testing.T) {
	t.Parallel()
	c := startNamespaceCluster(t)
	holder := cluster.NewProcess(t, "lock", "lock", "job", "--pid-namespace", "--ttl", "10m", "--endpoints", c.GetEndpoints()[0], "--",
		"sh", "-c", `sleep 90 & echo $PPID $(id -u) $(cat /proc/$$/comm) $(grep CapEff /proc/$$/status); exit 7`)
	holder.CommandPrefix = unprivilegedPrefix
	holder.Start()
	expectExit(t, holder, 7, "1 65533 sh CapEff: 0+")
}

func TestJobControlInPIDNamespace(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a PID namespace needs root, or user namespaces")
	}
	checkJobControl(t, "--pid-namespace")
}
