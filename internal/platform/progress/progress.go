// Package progress tracks the long tasks of a process, for its log and its status.
package progress

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/clock"
)

const logInterval = 2 * time.Second

// Tracker holds the running tasks. A nil Tracker has none, and its tasks are nil.
type Tracker struct {
	logger *slog.Logger
	mutex  sync.Mutex
	tasks  []*Task
}

// NewTracker returns a tracker that logs each running task every logInterval.
func NewTracker(logger *slog.Logger) *Tracker { return &Tracker{logger: logger} }

// Task is one running task. Its methods are safe for concurrent use, and do nothing on a nil Task.
type Task struct {
	tracker    *Tracker
	activity   string
	totalBytes int64
	doneBytes  atomic.Int64
	finished   chan struct{}
}

// StartTask adds a task, which Finish must end. totalBytes is 0 if the task has no measure.
func (t *Tracker) StartTask(activity string, totalBytes int64) *Task {
	if t == nil {
		return nil
	}
	task := &Task{tracker: t, activity: activity, totalBytes: totalBytes, finished: make(chan struct{})}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tasks = append(t.tasks, task)
	go task.logUntilFinished(clock.ReadMonotonic())
	return task
}

// DescribeTasks returns a text for each running task, the oldest first.
func (t *Tracker) DescribeTasks() (descriptions []string) {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, task := range t.tasks {
		descriptions = append(descriptions, task.formatProgress())
	}
	return descriptions
}

// AddBytes records completed work.
func (t *Task) AddBytes(byteCount int) {
	if t != nil {
		t.doneBytes.Add(int64(byteCount))
	}
}

// Finish removes the task from its tracker.
func (t *Task) Finish() {
	if t == nil {
		return
	}
	close(t.finished)
	t.tracker.mutex.Lock()
	defer t.tracker.mutex.Unlock()
	t.tracker.tasks = slices.DeleteFunc(t.tracker.tasks, func(other *Task) bool { return other == t })
}

func (t *Task) formatProgress() string {
	if t.totalBytes <= 0 {
		return t.activity
	}
	percent := min(100*t.doneBytes.Load()/t.totalBytes, 100)
	return fmt.Sprintf("%s: %d%% of %d MiB", t.activity, percent, (t.totalBytes-1)>>20+1)
}

func (t *Task) logUntilFinished(startTime time.Duration) {
	for {
		select {
		case <-t.finished:
			return
		case <-time.After(logInterval):
			elapsed := (clock.ReadMonotonic() - startTime).Round(time.Second)
			t.tracker.logger.Info("in progress", "task", t.formatProgress(), "elapsed", elapsed)
		}
	}
}
