package sim

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/raft"
)

var errUnconfirmed = errors.New("the voters did not confirm the speculative read")

// speculation is the part of a read that a proxy adds. The proxy reaches every process, whatever the partitions.
type speculation struct {
	// quorum is nil if the read took a barrier.
	quorum  *raft.ReadQuorum
	reports []raft.TermReport
	// maxQueryDelay bounds the time from the read's start until a process answers its term query.
	maxQueryDelay time.Duration
}

func (s *speculation) isConfirmed() bool {
	return s.quorum.IsConfirmedBy(func(report raft.TermReport) bool { return slices.Contains(s.reports, report) })
}

// isSpeculative reports whether o was answered without a barrier.
func (o *operation) isSpeculative() bool { return o.speculation != nil && o.speculation.quorum != nil }

// listMachines includes the former machines of replaced members.
func (c *cluster) listMachines() []*node {
	machines := slices.Clone(c.nodes)
	for _, n := range c.nodes {
		if n.former != nil {
			machines = append(machines, n.former)
		}
	}
	return machines
}

// submitSpeculativeRead sends n a read, and every machine a term query, as a proxy does. n must be running.
func (n *node) submitSpeculativeRead(key string, maxQueryDelay time.Duration) *operation {
	c, o := n.cluster, n.buildRange(key, "")
	o.description = "speculative " + o.description
	o.speculation = &speculation{maxQueryDelay: maxQueryDelay}
	for _, machine := range c.listMachines() {
		c.scheduleAfter(c.drawDuration(maxQueryDelay), func() {
			if machine.isRunning() {
				o.speculation.reports = append(o.speculation.reports, machine.replica.GetTermReport())
			}
		})
	}
	return n.submitOperation(o, func() error {
		o.speculation.quorum = n.replica.GetReadQuorum()
		if o.speculation.quorum == nil {
			return n.replica.RequestRead(o)
		}
		if n.replica.AwaitCommitIndex(o) {
			o.CompleteRead(nil)
		} else {
			c.counters["speculative read that waits for apply"]++
		}
		return nil
	})
}

// confirmSpeculation waits for the reports of an evaluated read, and returns errUnconfirmed if they do not suffice.
func (o *operation) confirmSpeculation(sleep func(time.Duration)) error {
	c := o.node.cluster
	sleep(o.speculation.maxQueryDelay)
	if !o.speculation.isConfirmed() {
		c.counters["unconfirmed speculative read"]++
		return errUnconfirmed
	}
	c.counters["confirmed speculative read"]++
	return nil
}

// scheduleSpeculativeReads sends reads until endTime to each process that takes itself for the leader.
func (c *cluster) scheduleSpeculativeReads(endTime time.Duration) {
	c.scheduleAfter(c.drawDuration(c.config.electionTimeout/20), func() {
		if c.now >= endTime {
			return
		}
		for _, machine := range c.listMachines() {
			if machine.isRunning() && machine.isLeader() {
				machine.submitSpeculativeRead("key/0", drawElement(c.random, time.Microsecond, time.Millisecond, c.config.electionTimeout))
			}
		}
		c.scheduleSpeculativeReads(endTime)
	})
}
