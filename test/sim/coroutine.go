package sim

import (
	"iter"
	"slices"
	"strings"
	"time"

	"quorate/internal/replica"
)

// coroutine is a goroutine of a process that blocks in simulated time. Only one of them or the event loop runs at a time.
type coroutine struct {
	resume func() (delay time.Duration, isSuspended bool)
	finish func()
}

// startCoroutine calls run, and onReturn after it unless the process has ended. sleep returns at once from then on.
func (n *node) startCoroutine(run func(sleep func(time.Duration)), onReturn func()) {
	started := new(coroutine)
	started.resume, started.finish = iter.Pull(func(yield func(time.Duration) bool) {
		run(func(delay time.Duration) { yield(delay) })
	})
	n.coroutines = append(n.coroutines, started)
	n.resumeCoroutine(started, onReturn)
}

func (n *node) resumeCoroutine(resumed *coroutine, onReturn func()) {
	if delay, isSuspended := resumed.resume(); isSuspended {
		n.scheduleInProcess(delay, func() { n.resumeCoroutine(resumed, onReturn) })
		return
	}
	n.coroutines = slices.DeleteFunc(n.coroutines, func(other *coroutine) bool { return other == resumed })
	onReturn()
}

func (n *node) finishCoroutines() {
	for _, suspended := range n.coroutines {
		suspended.finish()
	}
}

// startSlowSave steps the snapshot stage with a delay before its file operations, so that the other stages run during a save.
func (n *node) startSlowSave() {
	var err error
	n.isScheduled[replica.StageSnapshot], n.isSaving = true, true
	n.startCoroutine(func(sleep func(time.Duration)) {
		n.sleepInSave = sleep
		err = n.replica.Step(replica.StageSnapshot)
		n.sleepInSave = nil
	}, func() {
		n.isScheduled[replica.StageSnapshot], n.isSaving = false, false
		n.finishStep(replica.StageSnapshot, err)
	})
}

// delaySave runs before each file operation.
func (n *node) delaySave(path string) {
	c, sleep := n.cluster, n.sleepInSave
	if sleep != nil && c.now < c.slowSavesUntil && strings.Contains(path, replica.SnapshotDirectoryName) && c.drawChance(0.3) {
		n.sleepInSave = nil
		sleep(c.drawDuration(c.config.electionTimeout / 2))
		n.sleepInSave = sleep
	}
}
