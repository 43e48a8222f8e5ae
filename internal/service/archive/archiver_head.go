package archive

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/platform/clock"
)

// maxHeadInterval applies while the log waits for a replica or for a long upload.
const maxHeadInterval = segmentInterval * 3 / 2

// logEnd is an archived index that the cluster's log continues, with a completion time that the archive holds, or 0.
type logEnd struct {
	index                    uint64
	completeUnixMicroseconds int64
}

// headWriter changes the head whenever the cluster has answered a probe, and only then, so that a standby can tell
// whether that cluster runs. It does not wait for the log.
type headWriter struct {
	*Archiver
	// lastEnd is that of the latest head, and writeTime and contactTime are its boot times.
	lastEnd                logEnd
	writeTime, contactTime time.Duration
}

// publishLogEnd asks for a head with end.
func (a *Archiver) publishLogEnd(end logEnd) {
	a.logEnd.Store(&end)
	select {
	case a.headRequests <- struct{}{}:
	default:
	}
}

func (w *headWriter) writeHeads(ctx context.Context) {
	logLimiter := rate.Sometimes{Interval: failureLogInterval}
	writeCtx, cancel := newWriteContext(ctx)
	defer cancel()
	for ctx.Err() == nil {
		select {
		case <-w.headRequests:
		case <-time.After(maxHeadInterval):
		case <-ctx.Done():
			return
		}
		if err := w.refreshHead(writeCtx); err != nil && ctx.Err() == nil {
			w.metrics.failureCount.Add(1)
			logLimiter.Do(func() { w.options.Logger.Warn("cannot write the head", "error", err) })
		}
	}
}

// writeFinalHead covers the segments that an archiver has written while it was being stopped.
func (w *headWriter) writeFinalHead(ctx context.Context) {
	if end := w.logEnd.Load(); end == nil || *end == w.lastEnd {
		return
	}
	ctx, cancel := newWriteContext(ctx)
	defer cancel()
	if err := w.refreshHead(ctx); err != nil {
		w.options.Logger.Warn("cannot write the head", "error", err)
	}
}

func (w *headWriter) refreshHead(ctx context.Context) error {
	end, contactTime, now := w.logEnd.Load(), w.timeline.getContactTime(), clock.ReadBootTime()
	if contactTime == w.contactTime && (end == nil || *end == w.lastEnd) {
		return nil
	}
	w.labelClock.waitForReplicas(ctx, len(w.listDistinctEndpoints()))
	head := Head{ClusterID: w.archive.ClusterID, ContactTime: w.labelClock.convertBootTime(contactTime)}
	if w.writeTime != 0 {
		head.WriteInterval = now - w.writeTime
	}
	var completeTime time.Duration
	var isKnown bool
	if end != nil {
		head.LastIndex = end.index
		if completeTime, isKnown = w.timeline.findCompleteTime(end.index); isKnown {
			head.CurrentTime = w.labelClock.convertBootTime(completeTime)
		} else if end.completeUnixMicroseconds != 0 {
			head.CurrentTime = convertLabel(end.completeUnixMicroseconds)
		}
	}
	if !isKnown || contactTime-completeTime > 2*segmentInterval {
		// An archiver that is behind must not hide the end that another has reached, or that the store has lost.
		other, err := w.archive.ReadHead(ctx)
		if end == nil && err != nil {
			return nil
		}
		if err == nil && other.LastIndex > head.LastIndex {
			head.LastIndex = other.LastIndex
			head.CurrentTime = other.getExactTime()
		}
	}
	if err := w.archive.writeHead(ctx, head); err != nil {
		return err
	}
	if end != nil {
		w.lastEnd = *end
	}
	w.writeTime = now
	w.contactTime = contactTime
	if isKnown {
		w.recordCurrentTime(completeTime)
	}
	return nil
}
