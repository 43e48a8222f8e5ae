package sim

import (
	"cmp"
	"time"
)

const (
	// maxWriteCredit is the log time that one commit must be able to add, however long it takes.
	maxWriteCredit = 250 * time.Millisecond
	// maxLogTimeDeficit allows for the log time that was stamped before a series of writes began.
	maxLogTimeDeficit = time.Second
)

// logTimeChecker requires that log time, and with it every lease, runs whenever writes commit. It follows a series of
// writes of which each was sent after the previous one was acknowledged, and demands half of each one's credit.
type logTimeChecker struct {
	acknowledgementTime, logTime, deficit time.Duration
	// exemptUntil is the end of the latest stall of an apply stage, which must not be charged to leases.
	exemptUntil time.Duration
}

func (k *checker) checkLogTimeProgress(o *operation) {
	l, now := &k.logTime, k.cluster.now
	if o.sendTime < l.acknowledgementTime {
		return
	}
	logTime := k.appliedLogTime
	if o.sendTime > l.exemptUntil {
		// No clock spans a restart of the leader, and downtime must not be charged.
		startTime := max(l.acknowledgementTime, cmp.Or(k.cluster.findLeader(), o.node).startTime)
		l.deficit += min(now-startTime, maxWriteCredit) / 2
	}
	l.deficit = max(l.deficit-(logTime-l.logTime), 0)
	l.acknowledgementTime, l.logTime = now, logTime
	if l.deficit > maxLogTimeDeficit {
		reportViolation(checkerExpiry, "log time is %v, which is %v less than the committed writes require", logTime, l.deficit)
	}
}
