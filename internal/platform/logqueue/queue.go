// Package logqueue decouples the goroutines that log from the reader of the log.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxQueuedBytes holds about 20,000 lines, which covers a restart of the log's reader.
const maxQueuedBytes = 4 << 20

// Queue is an io.Writer of lines that never blocks or fails. It drops the lines that exceed maxQueuedBytes or that the output rejects.
type Queue struct {
	output        io.Writer
	reportDropped func(lineCount int)

	mutex sync.Mutex
	lines [][]byte
	// queuedBytes includes the lines that are being written.
	queuedBytes, droppedCount int
	// drained is nil unless writeLines runs, which closes it when it returns.
	drained chan struct{}
}

// New returns a Queue. reportDropped runs once output accepts lines again, and may write to the Queue.
func New(output io.Writer, reportDropped func(lineCount int)) *Queue {
	return &Queue{output: output, reportDropped: reportDropped}
}

// Write queues a copy of line.
func (q *Queue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes+len(line) > maxQueuedBytes {
		q.droppedCount++
		return len(line), nil
	}
	q.lines, q.queuedBytes = append(q.lines, bytes.Clone(line)), q.queuedBytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeLines()
	}
	return len(line), nil
}

// writeLines uses one write per line, so that the lines of processes that share a pipe do not interleave.
func (q *Queue) writeLines() {
	for lines := q.takeLines(); len(lines) > 0; lines = q.takeLines() {
		var byteCount, failedCount int
		for _, line := range lines {
			byteCount += len(line)
			if _, err := q.output.Write(line); err != nil {
				failedCount++
			}
		}
		if droppedCount := q.releaseLines(byteCount, failedCount); droppedCount > 0 {
			q.reportDropped(droppedCount)
		}
	}
}

func (q *Queue) takeLines() (lines [][]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if lines, q.lines = q.lines, nil; len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines
}

// releaseLines returns the number of dropped lines to report, which is 0 while the output fails.
func (q *Queue) releaseLines(byteCount, failedCount int) (droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queuedBytes -= byteCount
	if q.droppedCount += failedCount; failedCount == 0 {
		droppedCount, q.droppedCount = q.droppedCount, 0
	}
	return droppedCount
}

// WaitUntilDrained returns when the queue is empty, or after timeout.
func (q *Queue) WaitUntilDrained(timeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
