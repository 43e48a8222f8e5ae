package clients

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"quorate/internal/launcher"
	"quorate/internal/platform/processtree"
	"quorate/internal/supervisor"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// testTerminal is a pseudoterminal on which a shell with job control runs.
type testTerminal struct {
	t       *testing.T
	device  *os.File
	logPath string
}

// startShell runs script, in which $0 is quorate, and "$1" is a file that collects text for waitForLog.
func startShell(t *testing.T, c *cluster.Cluster, script string) testTerminal {
	terminal := testTerminal{t: t, device: testutil.RequireResult(os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0))(t), logPath: t.TempDir() + "/log"}
	t.Cleanup(func() { terminal.device.Close() })
	testutil.RequireNoError(t, unix.IoctlSetPointerInt(int(terminal.device.Fd()), unix.TIOCSPTLCK, 0))
	path := fmt.Sprint("/dev/pts/", testutil.RequireResult(unix.IoctlGetUint32(int(terminal.device.Fd()), unix.TIOCGPTN))(t))
	shellEnd := testutil.RequireResult(os.OpenFile(path, os.O_RDWR|syscall.O_NOCTTY, 0))(t)
	defer shellEnd.Close()
	shell := cluster.BuildCommand(t.Context(), []string{"env", "--default-signal", "bash", "-mc", script}, terminal.logPath)
	shell.Env = append(shell.Env, "QUORATE_ENDPOINTS="+c.GetEndpoints()[0], "QUORATE_TIMEOUT="+cluster.Timeout.String(), "QUORATE_TTL=10m")
	shell.Stdin, shell.Stdout, shell.Stderr = shellEnd, shellEnd, shellEnd
	shell.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true, Pdeathsig: syscall.SIGKILL}
	testutil.RequireNoError(t, shell.Start())
	t.Cleanup(func() { _ = shell.Wait() })
	return terminal
}

func (terminal testTerminal) writeInput(text string) {
	testutil.RequireResult(terminal.device.WriteString(text))(terminal.t)
}

func (terminal testTerminal) waitForLog(expected string) {
	terminal.t.Helper()
	cluster.WaitUntil(terminal.t, fmt.Sprintf("the log has %q", expected), func() error {
		if log := launcher.ReadLog(terminal.logPath); !strings.Contains(log, expected) {
			return fmt.Errorf("the log is %q", log)
		}
		return nil
	})
}

func TestLockCommandStopsAndContinuesWithItsCommand(t *testing.T) {
	t.Parallel()
	checkJobControl(t, "")
}

func checkJobControl(t *testing.T, flags string) {
	terminal := startShell(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}),
		`"$0" lock job `+flags+` -- sh -c 'echo started; read line; echo "$line"' >> "$1"; echo "code $?" >> "$1"; fg; echo "code $?" >> "$1"`)
	terminal.waitForLog("started")
	terminal.writeInput("\x1a")
	terminal.waitForLog(fmt.Sprintf("started\ncode %d", 128+syscall.SIGTSTP))
	terminal.writeInput("input\n")
	terminal.waitForLog("\ninput\ncode 0")
}

func TestLockCommandLendsTerminalToPrompt(t *testing.T) {
	t.Parallel()
	terminal := startShell(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}),
		`"$0" lock job -- sh -c 'read line < /dev/tty; echo "$line"' < /dev/null >> "$1"; echo "code $?" >> "$1"`)
	terminal.writeInput("input\n")
	terminal.waitForLog("input\ncode 0")
}

// Without the terminal, the exit code of SIGINT is an ordinary failure, which the first attempt shows.
func TestKeyboardInterruptOfJobWithTerminalEndsQueueWorker(t *testing.T) {
	t.Parallel()
	const job = `[ $QUORATE_JOB_ATTEMPT = 1 ] && exit 130; read line < /dev/tty; echo "$line"; read line < /dev/tty`
	terminal := startShell(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}),
		`"$0" queue submit jobs value; "$0" queue work jobs -- sh -c '`+job+`' >> "$1"; echo "code $?" >> "$1"`)
	terminal.writeInput("input\n")
	terminal.waitForLog("input")
	terminal.writeInput("\x03")
	terminal.waitForLog(fmt.Sprintf("input\ncode %d", 128+syscall.SIGINT))
}

func TestLockCommandLeavesTerminalToPager(t *testing.T) {
	t.Parallel()
	terminal := startShell(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}),
		`"$0" lock job -- sh -c 'echo page; until grep -q key "$0"; do sleep 0.05; done' "$1" | `+
			`{ read page; echo "$page" >> "$1"; read key < /dev/tty; echo "$key" >> "$1"; }; echo "codes ${PIPESTATUS[*]}" >> "$1"`)
	terminal.waitForLog("page")
	terminal.writeInput("key\n")
	terminal.waitForLog("page\nkey\ncodes 0 0")
}

func TestKeyboardInterruptOfLockCommandEndsScript(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	terminal := startShell(t, c, `trap 'echo "script ended" >> "$1"' EXIT; `+
		`bash -c '"$0" lock job -- sh -c "echo started; exec sleep 90"; echo "next line"' "$0" >> "$1"`)
	terminal.waitForLog("started")
	terminal.writeInput("\x03")
	terminal.waitForLog("started\nscript ended")
	cluster.WaitForKeyCount(t, c.NewClient(), "job/", 0)
}

func TestNestedCommandReadsTerminalBeforePipe(t *testing.T) {
	t.Parallel()
	terminal := startShell(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}),
		`"$0" lock a -- "$0" lock b -- sh -c 'read line; echo "$line"' | cat >> "$1"; echo "codes ${PIPESTATUS[*]}" >> "$1"`)
	terminal.writeInput("input\n")
	terminal.waitForLog("input\ncodes 0 0")
}

func TestKeyboardInterruptOfRedirectedLockCommandEndsScript(t *testing.T) {
	t.Parallel()
	terminal := startShell(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}), `trap 'echo "script ended" >> "$1"' EXIT; `+
		`bash -c '"$0" lock job -- sh -c "echo started; exec sleep 90" < /dev/null; echo "next line"' "$0" >> "$1"`)
	terminal.waitForLog("started")
	terminal.writeInput("\x03")
	terminal.waitForLog("started\nscript ended")
}

func TestExitCodeOfInterruptDoesNotEndScript(t *testing.T) {
	t.Parallel()
	terminal := startShell(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}),
		`bash -c '"$0" lock job -- sh -c "exit 130"; echo "code $?"' "$0" >> "$1"`)
	terminal.waitForLog("code 130")
}

func TestLockCommandInScriptLeavesTerminalToPager(t *testing.T) {
	t.Parallel()
	const holder = `"$0" lock job -- sh -c "echo page; echo page >&2; until grep -q key $1; do sleep 0.05; done"`
	const pager = `{ read page; echo "$page" >> "$1"; read key < /dev/tty; echo "$key" >> "$1"; cat > /dev/null; }`
	for name, pipeline := range map[string]string{
		"inside": `bash -c '` + holder + ` | ` + pager + `; true' "$0" "$1"`,
		"after":  `bash -c '` + holder + `; true' "$0" "$1" | ` + pager,
		"errors": holder + ` 2>&1 > /dev/null | ` + pager,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			terminal := startShell(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}), pipeline+`; echo "code $?" >> "$1"`)
			terminal.waitForLog("page")
			terminal.writeInput("key\n")
			terminal.waitForLog("page\nkey\ncode 0")
		})
	}
}

// startPipedScript runs `lock job -- COMMAND | cat` in a script, where `lock` keeps the terminal. suffix follows that.
func startPipedScript(t *testing.T, command, suffix string) testTerminal {
	return startShell(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}),
		`bash -c '"$0" lock job -- `+command+` | cat; true' "$0" "$1" >> "$1"; `+suffix)
}

func TestNestedCommandReadsTerminalBeforePipeInScript(t *testing.T) {
	t.Parallel()
	terminal := startPipedScript(t, `"$0" lock inner -- head -n 1`, `echo "code $?" >> "$1"`)
	terminal.writeInput("input\n")
	terminal.waitForLog("input\ncode 0")
}

func TestKeyboardInterruptReachesCommandBeforePipeInScript(t *testing.T) {
	t.Parallel()
	terminal := startPipedScript(t, `sh -c "trap \"echo interrupted >> $1; exit\" INT; echo started; while :; do sleep 0.1; done"`, "")
	terminal.waitForLog("started")
	terminal.writeInput("\x03")
	terminal.waitForLog("started\ninterrupted")
}

// findLockProcess returns the parent of the command's guard.
func findLockProcess(t *testing.T, commandID int) (processID int) {
	guardID := testutil.RequireResult(processtree.ReadStat(commandID))(t).PPID
	return testutil.RequireResult(processtree.ReadStat(guardID))(t).PPID
}

func TestCommandBeforePipeInScriptGetsEachInterruptAndThenSIGTERM(t *testing.T) {
	t.Parallel()
	for name, terminate := range map[string]func(t *testing.T, c *cluster.Cluster, commandID int){
		"lost lock": func(t *testing.T, c *cluster.Cluster, _ int) {
			testutil.RequireResult(c.NewClient().Delete(t.Context(), "job/", clientv3.WithPrefix()))(t)
		},
		"signal": func(t *testing.T, _ *cluster.Cluster, commandID int) {
			testutil.RequireNoError(t, syscall.Kill(findLockProcess(t, commandID), syscall.SIGTERM))
		},
		// The signals continue during the command's cleanup, and while the release waits for the replica.
		"repeated signal": func(t *testing.T, c *cluster.Cluster, commandID int) {
			processID := findLockProcess(t, commandID)
			time.Sleep(2 * supervisor.SignalRepetitionInterval)
			c.Replicas[0].Pause()
			defer c.Replicas[0].Resume()
			for startTime := time.Now(); time.Since(startTime) < supervisor.SignalRepetitionInterval*6/10; time.Sleep(20 * time.Millisecond) {
				testutil.RequireNoError(t, syscall.Kill(processID, syscall.SIGTERM))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
			const command = `trap \"echo interrupted\" INT; trap \"sleep 0.3; echo terminated; exit\" TERM; echo \$\$ started; while :; do sleep 0.1; done`
			terminal := startShell(t, c, `bash -c '"$0" lock job --ttl 10m -- sh -c "exec >> $1; `+command+`" | cat; true' "$0" "$1"; read line`)
			terminal.waitForLog("started")
			var commandID int
			testutil.RequireResult(fmt.Sscan(launcher.ReadLog(terminal.logPath), &commandID))(t)
			terminal.writeInput("\x03")
			terminal.waitForLog("started\ninterrupted")
			terminal.writeInput("\x03")
			terminal.waitForLog("interrupted\ninterrupted")
			terminate(t, c, commandID)
			terminal.waitForLog("interrupted\nterminated")
			reader := c.NewClient()
			testutil.WaitUntil(t, "the lock is released", func() bool {
				return testutil.RequireResult(reader.Get(t.Context(), "job/", clientv3.WithPrefix()))(t).Count == 0
			})
		})
	}
}

// timeout ignores SIGTTIN, and the guard sees only the stops of its own child.
func TestKnownIssueReaderUnderTimeoutBeforePipeInScriptGetsNoInput(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	terminal := startPipedScript(t, `timeout 5 head -n 1`, `echo "code $?" >> "$1"`)
	terminal.writeInput("input\n")
	terminal.waitForLog("code 0")
	if log := launcher.ReadLog(terminal.logPath); !strings.Contains(log, "input") {
		t.Errorf("the log is %q, expected the input", log)
	}
}

func TestCommandInPIDNamespaceBeforePipeStopsAndContinuesWithScript(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a PID namespace needs root, or user namespaces")
	}
	terminal := startShell(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}),
		`bash -c '"$0" lock job --pid-namespace -- sh -c "echo $$ started; until grep -q resumed $1; do sleep 0.05; done" | cat; true' "$0" "$1" >> "$1"; `+
			`read line; echo "$line" >> "$1"; fg; echo "code $?" >> "$1"`)
	terminal.waitForLog("started")
	var scriptID int
	testutil.RequireResult(fmt.Sscan(launcher.ReadLog(terminal.logPath), &scriptID))(t)
	terminal.writeInput("\x1a")
	// The script's descendants are `lock`, its guard, the command and that one's child.
	var hasStoppedProcess func(processID, depth int) bool
	hasStoppedProcess = func(processID, depth int) bool {
		stat, _ := processtree.ReadStat(processID)
		return depth >= 3 && stat.State == "T" ||
			slices.ContainsFunc(processtree.ListChildren(processID), func(childID int) bool { return hasStoppedProcess(childID, depth+1) })
	}
	testutil.WaitUntil(t, "the command or its child is stopped", func() bool { return hasStoppedProcess(scriptID, 0) })
	terminal.writeInput("resumed\n")
	terminal.waitForLog("resumed\ncode 0")
}

func TestCommandBeforePipeStopsAndContinuesWithScript(t *testing.T) {
	t.Parallel()
	terminal := startPipedScript(t, `sh -c "echo \$\$ started; until grep -q resumed $1; do sleep 0.05; done"`,
		`read line; echo "$line" >> "$1"; fg; echo "code $?" >> "$1"`)
	terminal.waitForLog("started")
	var commandID int
	testutil.RequireResult(fmt.Sscan(launcher.ReadLog(terminal.logPath), &commandID))(t)
	terminal.writeInput("\x1a")
	testutil.WaitUntil(t, "the command or its child is stopped", func() bool {
		return slices.ContainsFunc(append(processtree.ListChildren(commandID), commandID), func(processID int) bool {
			stat, err := processtree.ReadStat(processID)
			return err == nil && stat.State == "T"
		})
	})
	terminal.writeInput("resumed\n")
	terminal.waitForLog("resumed\ncode 0")
}
