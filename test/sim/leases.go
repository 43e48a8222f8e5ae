package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
)

const (
	lockPrefix = "lock/"
	// A session key is bound to a lease and never deleted by a client, so it shows the lease's end in the history.
	sessionPrefix = "session/"
)

// leaseRecord is what a client knows of a lease, in real time.
type leaseRecord struct {
	id  int64
	ttl time.Duration
	// safeUntil is the latest end that a grant or renewal has promised: its TTL after its send time.
	safeUntil         time.Duration
	isRevokeRequested bool
	// endTime is when the lease was first seen to have ended, or zero.
	endTime time.Duration
}

func (l *leaseRecord) getSessionKey() string { return fmt.Sprint(sessionPrefix, l.id) }

// checkExpiry runs after each update, because a renewal's acknowledgement can arrive after the lease's end.
func (l *leaseRecord) checkExpiry() {
	if l.endTime != 0 && l.endTime < l.safeUntil && !l.isRevokeRequested {
		reportViolation(checkerExpiry, "lease %d with TTL %v ended at %v, expected %v or later", l.id, l.ttl, l.endTime, l.safeUntil)
	}
}

func (l *leaseRecord) recordRenewal(sendTime time.Duration, responseTTLSeconds int64) {
	l.safeUntil = max(l.safeUntil, sendTime+max(l.ttl, time.Duration(responseTTLSeconds)*time.Second))
	l.checkExpiry()
}

func (l *leaseRecord) recordEnd(now time.Duration) {
	if l.endTime == 0 {
		l.endTime = now
	}
	l.checkExpiry()
}

// submitGrant calls onReady once the lease exists and its session key is written.
func (n *node) submitGrant(ttlSeconds int64, onReady func(*leaseRecord)) {
	leases := n.cluster.checker.leases
	lease := &leaseRecord{id: int64(len(leases) + 1), ttl: time.Duration(ttlSeconds) * time.Second}
	leases[lease.id] = lease
	n.submitCommand(fmt.Sprint("grant lease ", lease.id), command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: lease.id, TTL: ttlSeconds}, func(o *operation) {
		lease.recordRenewal(o.sendTime, ttlSeconds)
		n.submitWrite(&write{key: lease.getSessionKey(), lease: lease.id, onApplied: func(int64) { onReady(lease) }})
	})
}

func (n *node) submitRenewal(lease *leaseRecord) {
	n.submitCommand(fmt.Sprint("renew lease ", lease.id), command.KindLeaseRenew, &pb.LeaseKeepAliveRequest{ID: lease.id}, func(o *operation) {
		var response pb.LeaseKeepAliveResponse
		o.decodeResponse(&response)
		if response.GetTTL() > 0 {
			lease.recordRenewal(o.sendTime, response.GetTTL())
		} else {
			lease.recordEnd(n.cluster.now)
		}
	})
}

func (n *node) submitRevoke(lease *leaseRecord) {
	lease.isRevokeRequested = true
	n.submitCommand(fmt.Sprint("revoke lease ", lease.id), command.KindLeaseRevoke, &pb.LeaseRevokeRequest{ID: lease.id}, func(*operation) {})
}

// scheduleOverloadReports makes a random replica report overload at random times until endTime.
// Some gaps exceed fsm.OverloadDuration. It does nothing without clusterConfig.hasOverload.
func (c *cluster) scheduleOverloadReports(endTime time.Duration) {
	if !c.config.hasOverload {
		return
	}
	c.scheduleAfter(c.drawDuration(drawElement(c.random, time.Second, 2*fsm.OverloadDuration)), func() {
		if c.now >= endTime {
			return
		}
		if n := drawElement(c.random, c.nodes...).drawMachine(); n.isRunning() {
			c.counters["overload report"]++
			n.replica.ReportOverload()
		}
		c.scheduleOverloadReports(endTime)
	})
}

// checkDeletion accepts a client's delete of one key or of batchKeys, or the end of a lease with exactly its keys.
// previous is the version that the first change deleted.
func (k *checker) checkDeletion(changes []change, previous version) {
	revision := changes[0].revision
	lease := k.leases[previous.lease]
	if lease == nil || !slices.ContainsFunc(changes, func(c change) bool { return c.key == lease.getSessionKey() }) {
		if (len(changes) != 1 && !isBatchChange(changes)) || previous == (version{}) {
			reportViolation(checkerRevisions, "no request explains changes %+v", changes)
		}
		if strings.HasPrefix(changes[0].key, lockPrefix) && !k.releasedTokens[previous.createRevision] {
			reportViolation(checkerLocks, "%s was deleted at revision %d, but its holder %+v did not release it", changes[0].key, revision, previous)
		}
		return
	}
	k.cluster.counters["lease end"]++
	lease.recordEnd(k.cluster.now)
	// A put can move a contender of the unprotected name to another lease than that of the rest of its group.
	endsMovedGroup := k.cluster.config.hasPrimitives && slices.ContainsFunc(changes, func(c change) bool {
		return strings.HasPrefix(c.key, lockNames.GetUnprotected()+"/")
	})
	for key := range k.history.keys {
		isDeleted := slices.Contains(changes, change{key: key, revision: revision})
		current := k.history.getVersion(key, revision-1)
		// A guard also ends with its holder's key, which a put may have moved to this lease.
		isGuardOfBoundKey := lockNames.HasKey(current.value) && k.history.getVersion(current.value, revision-1).lease == lease.id
		if isDeleted && endsMovedGroup && lockNames.HasKey(key) {
			continue
		}
		if isBound := current.lease == lease.id || isGuardOfBoundKey; isDeleted != isBound {
			reportViolation(checkerExpiry, "end of lease %d at revision %d: %s has isDeleted %t and isBound %t", lease.id, revision, key, isDeleted, isBound)
		}
	}
}
