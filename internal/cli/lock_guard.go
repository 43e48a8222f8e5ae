package cli

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"quorate/internal/platform/clock"
)

const (
	guardCommandName  = "lock-guard"
	guardPollInterval = 20 * time.Millisecond
)

// guardSchedule is what `lock` sends its guard again and again. The times are those of clock.ReadBootTime.
type guardSchedule struct {
	TerminateTime, KillTime time.Duration
	// GracePeriod is the time from SIGTERM to SIGKILL for the processes that outlive the command.
	GracePeriod  time.Duration
	IsForeground bool
}

// newLockGuardCommand returns the parent process of the command of `lock`. It ends all the command's
// descendants on schedule even if `lock` is stopped, and at once if `lock` is killed.
func newLockGuardCommand() *cobra.Command {
	return &cobra.Command{Use: guardCommandName + " PIPE_DESCRIPTOR COMMAND...", Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(2), RunE: runGuard}
}

func runGuard(command *cobra.Command, arguments []string) error {
	// `lock` decides what a signal means. A handler, unlike an ignored signal, is not inherited.
	signal.Notify(make(chan os.Signal, 1), listTerminationSignals()...)
	descriptor, err := strconv.Atoi(arguments[0])
	if err != nil {
		return fmt.Errorf("PIPE_DESCRIPTOR: %w", err)
	}
	syscall.CloseOnExec(descriptor)
	pipe := os.NewFile(uintptr(descriptor), "schedule")
	var schedule guardSchedule
	if err := errors.Join(binary.Read(pipe, binary.NativeEndian, &schedule), adoptOrphans()); err != nil {
		return fmt.Errorf("start the guard of `quorate lock`: %w", err)
	}
	child := exec.Command(arguments[1], arguments[2:]...)
	child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Foreground: schedule.IsForeground, Ctty: syscall.Stdin}
	if err := child.Start(); err != nil {
		return reportFailure(command, exitCommandNotFound, "%v", err)
	}
	if err := killGroupAtExit(child.Process.Pid); err != nil {
		return fmt.Errorf("bind the command's process group to its guard: %w", err)
	}
	schedules := make(chan guardSchedule)
	go func() {
		var next guardSchedule
		for binary.Read(pipe, binary.NativeEndian, &next) == nil {
			schedules <- next
		}
		schedules <- guardSchedule{}
	}()

	var exitCode exitCodeError
	// A process that survives the first attempts cannot be killed, and each attempt reads all of /proc.
	killLimiter := rate.Sometimes{First: 100, Interval: time.Second}
	isTerminated, graceEndTime := false, time.Duration(math.MaxInt64)
	for exitCodes := reapChildren(child.Process.Pid); ; {
		select {
		case schedule = <-schedules:
		case code, isOpen := <-exitCodes:
			if !isOpen {
				return exitCode
			}
			exitCode, graceEndTime = code, clock.ReadBootTime()+schedule.GracePeriod
			// Usually no process remains, and the search for descendants is not needed.
			continue
		case <-time.After(min(max(schedule.TerminateTime-clock.ReadBootTime(), guardPollInterval), scheduleInterval)):
		}
		if now := clock.ReadBootTime(); now >= min(schedule.KillTime, graceEndTime) {
			killLimiter.Do(func() { signalDescendants(syscall.SIGKILL) })
		} else if !isTerminated && (now >= schedule.TerminateTime || graceEndTime != math.MaxInt64) {
			isTerminated = true
			signalDescendants(syscall.SIGTERM)
		}
	}
}

// listTerminationSignals omits the signals that are ignored, as SIGHUP is under nohup.
func listTerminationSignals() []os.Signal {
	return slices.DeleteFunc([]os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM}, signal.Ignored)
}

// adoptOrphans keeps every descendant of this process a descendant when its parent exits.
func adoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// reapChildren returns a channel that receives the exit code of childID, and is closed when this process has no descendant.
func reapChildren(childID int) <-chan exitCodeError {
	exitCodes := make(chan exitCodeError, 1)
	go func() {
		defer close(exitCodes)
		for {
			var waitStatus syscall.WaitStatus
			switch processID, err := syscall.Wait4(-1, &waitStatus, 0, nil); {
			case errors.Is(err, syscall.ECHILD):
				return
			case processID == childID && waitStatus.Signaled():
				exitCodes <- exitCodeError(signalExitCodeBase + waitStatus.Signal())
			case processID == childID:
				exitCodes <- exitCodeError(waitStatus.ExitStatus())
			}
		}
	}()
	return exitCodes
}

// signalDescendants also reaches the processes that have left the command's group, as `timeout` does.
// It ignores errors, because processes exit while it runs. It can miss one that starts meanwhile.
// It spares this process's own group, which has the children that a shell started before its exec, as for `> >(gzip)`.
func signalDescendants(signalNumber syscall.Signal) (processCount int) {
	processes, _ := procfs.AllProcs()
	childIDs := map[int][]int{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PGRP != syscall.Getpgrp() {
			childIDs[stat.PPID] = append(childIDs[stat.PPID], stat.PID)
		}
	}
	for pendingIDs := childIDs[os.Getpid()]; len(pendingIDs) > 0; pendingIDs = append(pendingIDs[1:], childIDs[pendingIDs[0]]...) {
		_ = syscall.Kill(pendingIDs[0], signalNumber)
		processCount++
	}
	return processCount
}

// killGroupAtExit makes the kernel send SIGKILL to a process group when this process ends, for the case that `lock`
// and its guard are killed together. The exit closes both ends of a pipe, and closing one signals the owner of the other.
func killGroupAtExit(groupID int) error {
	var pipeEnds [2]int
	if err := unix.Pipe2(pipeEnds[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	for _, pipeEnd := range pipeEnds {
		for _, call := range [][2]int{{unix.F_SETOWN, -groupID}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if _, err := unix.FcntlInt(uintptr(pipeEnd), call[0], call[1]); err != nil {
				return err
			}
		}
	}
	return nil
}
