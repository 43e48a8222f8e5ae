package supervisor

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/processtree"
)

const (
	// GuardCommandName is the subcommand of this program that must call RunGuard.
	GuardCommandName  = "lock-guard"
	guardPollInterval = 20 * time.Millisecond
	// groupBindInterval is how often the guard looks for new process groups of the command.
	groupBindInterval = 200 * time.Millisecond
	// continuationTimeout is ample for the guard to pass on a SIGCONT.
	continuationTimeout = 500 * time.Millisecond
)

// guardSchedule is what `lock` sends its guard again and again. The times are those of clock.ReadBootTime.
type guardSchedule struct {
	// TerminateTime is 0 after a signal to `lock`.
	TerminateTime, KillTime time.Duration
	// GracePeriod is the time from SIGTERM to SIGKILL for the processes that outlive the command.
	GracePeriod  time.Duration
	IsForeground bool
	// IsSuspendable replaces both signals by SIGSTOP at TerminateTime, until a later schedule has a later one.
	IsSuspendable bool
	// StopCount grows whenever `lock` itself has stopped the command, which the guard must then continue.
	StopCount uint32
	// IsOutputOpen means that the command has not ended while a process can add to its output.
	IsOutputOpen bool
	// FollowsStop means that the command's input is the terminal, but Ctrl-Z does not reach its process group.
	FollowsStop bool
	// InterruptCount grows with each SIGINT that `lock` receives instead of such a command, and the guard must forward.
	InterruptCount uint32
}

func (s guardSchedule) isSuspended() bool {
	return s.IsSuspendable && clock.ReadBootTime() >= s.TerminateTime
}

// getPollInterval returns the time until the next check of a process that must act at actionTime.
func (s guardSchedule) getPollInterval(actionTime time.Duration) time.Duration {
	if s.IsSuspendable && clock.ReadBootTime() >= s.KillTime {
		return scheduleInterval
	}
	return min(max(actionTime-clock.ReadBootTime(), guardPollInterval), scheduleInterval)
}

// guardReport is what the guard sends `lock`. Each has one of the fields after CommandID set.
type guardReport struct {
	CommandID int32
	// StopSignal has stopped the command.
	StopSignal int32
	// IsOverdue means that the guard signals the command because its schedule was not renewed in time.
	IsOverdue bool
	// IsFinished means that the command and all its descendants have ended.
	IsFinished bool
	// HasStartFailed means that the guard could not execute the command.
	HasStartFailed bool
	// HasDiedOfInterrupt means that SIGINT has ended the command.
	HasDiedOfInterrupt bool
}

// ErrNotStarted means that the guard could not execute the command.
var ErrNotStarted = errors.New("command not started")

// RunGuard is the parent process of the command of `lock`, and returns its exit code. It ends all the command's descendants on
// schedule even if `lock` is stopped, and at once if `lock` is killed. arguments are two descriptors and the command line.
func RunGuard(arguments []string) (exitCode int, err error) {
	// `lock` decides what a signal means. A handler, unlike an ignored signal, is not inherited.
	signal.Notify(make(chan os.Signal, 1), ListTerminationSignals()...)
	continuations := make(chan os.Signal, 1)
	signal.Notify(continuations, syscall.SIGCONT)
	reserveThreads()
	schedulePipe, scheduleErr := openInheritedPipe(arguments[0])
	reportPipe, reportErr := openInheritedPipe(arguments[1])
	var description lockDescription
	var schedule guardSchedule
	scheduleReader := bufio.NewReader(schedulePipe)
	descriptionLine, descriptionErr := scheduleReader.ReadBytes('\n')
	if err := errors.Join(scheduleErr, reportErr, descriptionErr, json.Unmarshal(descriptionLine, &description),
		binary.Read(scheduleReader, binary.NativeEndian, &schedule), adoptOrphans()); err != nil {
		return 0, fmt.Errorf("start the guard of `quorate lock`: %w", err)
	}
	// The /proc of a new namespace does not show `lock`.
	supervisorStat := openParentStat()
	if isNamespaceInit() {
		if err := prepareNamespace(); err != nil {
			return 0, reportStartFailure(reportPipe, err)
		}
	}
	// Either process may have been paused since `lock` confirmed the lock.
	schedules := readMessages[guardSchedule](scheduleReader)
	for schedule.isSuspended() {
		schedule = <-schedules
	}
	if clock.ReadBootTime() >= schedule.TerminateTime {
		writeMessage(reportPipe, guardReport{IsOverdue: schedule.TerminateTime != 0})
		writeMessage(reportPipe, guardReport{IsFinished: true})
		return signalExitCodeBase + int(syscall.SIGTERM), nil
	}
	child := exec.Command(arguments[2], arguments[3:]...)
	child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Foreground: schedule.IsForeground, Ctty: syscall.Stdin}
	if err := child.Start(); err != nil {
		return 0, reportStartFailure(reportPipe, err)
	}
	g := &guard{commandID: child.Process.Pid, reportPipe: reportPipe, descendants: newDescendantSet(os.Getpid(), 0), bindings: groupBindings{}}
	if schedule.IsOutputOpen {
		os.Stdout.Close()
	}
	g.supervisorStat = supervisorStat
	g.retainer.lockDescription = description
	if err := g.bindings.bindGroup(g.commandID); err != nil {
		return 0, fmt.Errorf("bind the command's process group to its guard: %w", err)
	}
	return g.enforceSchedules(schedule, schedules, continuations), nil
}

// reportStartFailure lets `lock` tell err from a command that exits with the same code as the guard.
func reportStartFailure(reportPipe *os.File, err error) error {
	writeMessage(reportPipe, guardReport{HasStartFailed: true})
	return fmt.Errorf("%w: %w", ErrNotStarted, err)
}

type guard struct {
	// commandID is also the ID of the command's process group.
	commandID   int
	reportPipe  *os.File
	descendants *descendantSet
	bindings    groupBindings
	retainer    lockRetainer
	suspension  suspension
	// supervisorStat is the result of openParentStat.
	supervisorStat *os.File
	// hasStoppedCommand is true while the command is stopped because `lock` is.
	hasStoppedCommand bool
	// interruptCount is the guardSchedule.InterruptCount that the command has received.
	interruptCount uint32
	// isTerminated means that the time for SIGTERM has passed.
	isTerminated bool
}

// enforceSchedules returns the command's exit code when it has no descendant left.
func (g *guard) enforceSchedules(
	schedule guardSchedule, schedules <-chan guardSchedule, continuations <-chan os.Signal,
) (exitCode int) {
	exitCode = signalExitCodeBase + int(syscall.SIGKILL)
	hasExitCode := false
	killLimiter := newKillLimiter()
	graceEndTime, bindTime := time.Duration(math.MaxInt64), clock.ReadBootTime()+groupBindInterval
	for statuses := g.descendants.reapChildren(g.commandID, true); ; {
		select {
		case next, isOpen := <-schedules:
			// The zero schedule follows the death of `lock`.
			if schedule = next; !isOpen {
				schedules = nil
			}
		case status, isOpen := <-statuses:
			if !isOpen {
				g.reportEnd()
				return exitCode
			}
			if !status.Stopped() {
				exitCode, hasExitCode = getExitCode(status), true
				g.reportExit(status)
				// Usually no process remains, and the search for descendants is not needed.
				continue
			}
			if !g.suspension.isActive && !schedule.isSuspended() && !g.hasStoppedCommand {
				g.reportStop(status.StopSignal())
			}
		case <-continuations:
			g.continueCommand(schedule)
		case <-time.After(schedule.getPollInterval(schedule.TerminateTime)):
		}
		if hasExitCode && !hasChildren() {
			// statuses is about to be closed.
			continue
		}
		now := clock.ReadBootTime()
		hasExited := hasExitCode && (exitCode != 0 || !schedule.IsOutputOpen)
		if hasExited {
			graceEndTime = min(graceEndTime, now+schedule.GracePeriod)
		}
		isSuspendable := g.suspension.applySchedule(schedule, !g.isTerminated && !hasExited, g.descendants)
		if !isSuspendable {
			schedule.KillTime = g.terminateIfDue(schedule, now, hasExited)
		}
		if !hasExitCode {
			g.followSupervisor(schedule)
			g.forwardInterrupt(schedule)
		}
		switch isKillDue := !isSuspendable && now >= min(schedule.KillTime, graceEndTime); {
		case isKillDue && isNamespaceInit():
			// The end of this process kills all others, also those that it may not signal.
			return exitCode
		case isKillDue:
			killLimiter.Do(func() { g.descendants.sendSignals(syscall.SIGKILL) })
		case now >= bindTime:
			g.bindings.bindDescendants(g.descendants)
			bindTime = now + groupBindInterval
		}
		if !isSuspendable {
			g.retainer.checkDescendants(g.descendants, schedule)
		}
	}
}

// reportExit follows the command's exit.
func (g *guard) reportExit(status syscall.WaitStatus) {
	if status.Signal() == syscall.SIGINT {
		g.sendReport(guardReport{HasDiedOfInterrupt: true})
	}
}

// followSupervisor stops and continues the command with `lock`, whose process group alone gets Ctrl-Z.
// Unlike a handler of SIGTSTP in `lock`, that lets the kernel discard the signal if no shell could continue the job.
func (g *guard) followSupervisor(schedule guardSchedule) {
	if !schedule.FollowsStop && !g.hasStoppedCommand || g.isTerminated || g.suspension.isActive {
		g.hasStoppedCommand = false
		return
	}
	isStopped := isProcessStopped(g.supervisorStat)
	if isStopped && !g.hasStoppedCommand {
		_ = syscall.Kill(-g.commandID, syscall.SIGTSTP)
	} else if !isStopped && g.hasStoppedCommand {
		_ = syscall.Kill(-g.commandID, syscall.SIGCONT)
	}
	g.hasStoppedCommand = isStopped
}

// forwardInterrupt signals the command's process group, as the terminal would.
func (g *guard) forwardInterrupt(schedule guardSchedule) {
	if schedule.InterruptCount > g.interruptCount {
		g.interruptCount = schedule.InterruptCount
		_ = syscall.Kill(-g.commandID, syscall.SIGINT)
	}
}

// reportStop omits a SIGSTOP of an enclosing guard, which this process sees just before it continues the command.
func (g *guard) reportStop(stopSignal syscall.Signal) {
	report := guardReport{StopSignal: int32(stopSignal)}
	if stopSignal != syscall.SIGSTOP {
		g.sendReport(report)
		return
	}
	time.AfterFunc(continuationTimeout, func() {
		if stat, err := processtree.ReadStat(g.commandID); err == nil && stat.State == "T" {
			g.sendReport(report)
		}
	})
}

// continueCommand follows a SIGCONT to this process. An enclosing guard stops the command too, but continues only this
// guard, because the lock may have passed on meanwhile.
func (g *guard) continueCommand(schedule guardSchedule) {
	if !g.suspension.isActive && !schedule.isSuspended() && clock.ReadBootTime() < schedule.KillTime {
		g.descendants.sendSignals(syscall.SIGCONT)
	}
}

// terminateIfDue sends SIGTERM once, and returns the time for SIGKILL. A suspended command is killed without being
// continued.
func (g *guard) terminateIfDue(schedule guardSchedule, now time.Duration, hasExited bool) (killTime time.Duration) {
	killTime = schedule.KillTime
	if g.suspension.isActive {
		killTime = min(killTime, now)
	}
	if g.isTerminated || now < schedule.TerminateTime && !hasExited && !g.suspension.isActive {
		return killTime
	}
	g.isTerminated = true
	if !hasExited && (schedule.TerminateTime != 0 || g.suspension.isActive) {
		g.sendReport(guardReport{IsOverdue: true})
	}
	if now < killTime {
		// A stopped process handles no signal.
		g.descendants.sendSignals(syscall.SIGTERM, syscall.SIGCONT)
	}
	return killTime
}

// reportEnd follows the end of the last descendant. A pipe could then only kill an unrelated process that has joined its group.
func (g *guard) reportEnd() {
	for groupID := range g.bindings {
		g.bindings.unbindGroup(groupID)
	}
	g.sendReport(guardReport{IsFinished: true})
}

func (g *guard) sendReport(report guardReport) {
	report.CommandID = int32(g.commandID)
	writeMessage(g.reportPipe, report)
}

// newKillLimiter limits the attempts to kill a process that has survived the first ones, and so cannot be killed.
func newKillLimiter() *rate.Sometimes { return &rate.Sometimes{First: 100, Interval: time.Second} }

// openInheritedPipe returns a non-blocking file that the command does not inherit.
func openInheritedPipe(argument string) (*os.File, error) {
	descriptor, err := strconv.Atoi(argument)
	if err != nil {
		return nil, fmt.Errorf("pipe descriptor: %w", err)
	}
	syscall.CloseOnExec(descriptor)
	if err := syscall.SetNonblock(descriptor, true); err != nil {
		return nil, fmt.Errorf("pipe descriptor %d: %w", descriptor, err)
	}
	return os.NewFile(uintptr(descriptor), "pipe"), nil
}

// writeMessage drops message if the other process has ended or has long stopped reading, because each must keep the schedule without the other.
func writeMessage(pipe *os.File, message any) {
	if connection, err := pipe.SyscallConn(); err == nil {
		encoded, _ := binary.Append(nil, binary.NativeEndian, message)
		_ = connection.Control(func(descriptor uintptr) { _, _ = syscall.Write(int(descriptor), encoded) })
	}
}

// readMessages returns a channel that is closed when the other process has ended.
func readMessages[Message any](pipe io.Reader) <-chan Message {
	messages := make(chan Message)
	go func() {
		defer close(messages)
		var message Message
		for binary.Read(pipe, binary.NativeEndian, &message) == nil {
			messages <- message
		}
	}()
	return messages
}

// ListTerminationSignals omits the signals that are ignored, as SIGHUP is under nohup.
func ListTerminationSignals() []os.Signal {
	return slices.DeleteFunc([]os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM}, signal.Ignored)
}
