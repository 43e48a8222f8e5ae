package replica

import (
	"strconv"
	"time"

	"quorate/internal/raft"
)

// Status is a summary of a replica.
type Status struct {
	raft.Status
	raft.DelayStatus
	ClusterID    uint64
	MemberID     raft.MemberID
	AppliedIndex uint64
	IsAvailable  bool
	// Membership is the applied membership.
	Membership raft.Membership
	// Peers is empty unless this replica leads.
	Peers []raft.PeerStatus
	// Replacement is zero unless this replica leads.
	Replacement raft.Replacement
	// LeaderChangeCount counts the leaders that this process has seen.
	LeaderChangeCount uint64
}

// GetStatus returns a summary of the replica.
func (r *Replica) GetStatus() Status {
	appliedIndex := r.appliedIndex.Load()
	r.consensus.mutex.Lock()
	defer r.consensus.mutex.Unlock()
	return Status{
		Status: r.consensus.node.GetStatus(), ClusterID: r.config.ClusterID, MemberID: r.config.MemberID,
		AppliedIndex: appliedIndex, IsAvailable: r.IsAvailable(), Membership: *r.appliedMembership.Load(),
		Peers: r.consensus.node.ListPeers(), LeaderChangeCount: r.consensus.leaderChangeCount, DelayStatus: r.consensus.node.GetDelayStatus(),
		Replacement: r.consensus.node.GetReplacement(),
	}
}

// GetCommittedMembership returns the committed membership. Unlike the applied one, it is current before the log is replayed.
func (r *Replica) GetCommittedMembership() raft.Membership {
	r.consensus.mutex.Lock()
	defer r.consensus.mutex.Unlock()
	committed, _ := r.consensus.node.GetMemberships()
	return committed
}

// SummarizeLog returns what decides whether this replica can win an election.
func (r *Replica) SummarizeLog() raft.LogSummary {
	r.consensus.mutex.Lock()
	defer r.consensus.mutex.Unlock()
	return r.consensus.node.SummarizeLog()
}

// GetZone returns Config.Zone.
func (r *Replica) GetZone() string { return r.config.Zone }

// UsesLeaderLease returns Config.UseLeaderLease.
func (r *Replica) UsesLeaderLease() bool { return r.config.UseLeaderLease }

// GetTerm returns the current Raft term.
func (r *Replica) GetTerm() uint64 { return r.term.Load() }

// GetMembersAndLeader returns the applied membership, and the leader's ID or 0. It takes no lock.
func (r *Replica) GetMembersAndLeader() (raft.Membership, raft.MemberID) {
	return *r.appliedMembership.Load(), raft.MemberID(r.leaderID.Load())
}

// HasLeader reports whether the replica knows a leader.
func (r *Replica) HasLeader() bool { return r.leaderID.Load() != 0 }

// GetLeaderlessDuration returns zero if the replica knows a leader. Otherwise it returns the time
// since a periodic read barrier has been due without success, or since the first consensus step.
func (r *Replica) GetLeaderlessDuration() time.Duration {
	if r.HasLeader() || r.startTime.Load() == 0 {
		return 0
	}
	dueTime := max(time.Duration(r.barrierTime.Load())+r.config.getBarrierInterval(), time.Duration(r.startTime.Load()))
	return max(r.config.Clock.ReadSample().Boot-dueTime, 0)
}

// IsVerified reports whether the replica may answer clients: its disk is known to be current,
// and it has applied Config.MinServedVersion.
func (r *Replica) IsVerified() bool {
	return r.isVerified.Load() && r.GetMachine().GetVersion() >= r.config.MinServedVersion
}

// IsAvailable reports whether a read barrier succeeded within the last three election timeouts.
func (r *Replica) IsAvailable() bool { return r.isAvailable.Load() }

func (p *pipeline) isLeader() bool { return raft.MemberID(p.leaderID.Load()) == p.config.MemberID }

func (c *consensusStage) publishStatus() {
	previous, status := c.status, c.node.GetStatus()
	c.status = status
	if status.SavedIndex != previous.SavedIndex {
		c.savedIndex.Store(status.SavedIndex)
	}
	logger := c.config.Logger
	if status.Suspicion != previous.Suspicion && status.Suspicion != "" {
		delays := c.node.GetDelayStatus()
		logger.Info("suspecting the leader", "reason", status.Suspicion, "term", status.Term, "leaderDelay", delays.LeaderDelay, "quorumDelay", delays.QuorumDelay)
	}
	if status.Term != previous.Term || status.LeaderID != previous.LeaderID {
		c.term.Store(status.Term)
		c.leaderID.Store(uint64(status.LeaderID))
		if status.LeaderID != 0 {
			c.leaderChangeCount++
			leader, _ := c.latestMembership.FindMember(status.LeaderID)
			logger.Info("leader elected", "leader", leader.Name, "member", formatID(status.LeaderID), "term", status.Term)
		} else if previous.LeaderID != 0 {
			logger.Warn("leader lost", "member", formatID(previous.LeaderID), "term", previous.Term)
		}
	}
	if status.IsVerified != previous.IsVerified {
		c.isVerified.Store(status.IsVerified)
	}
	if status.IsVerified && !previous.IsVerified {
		logger.Info("disk is verified", "index", status.SavedIndex)
	}
	if status.WaitReason != previous.WaitReason && status.WaitReason != "" {
		logger.Warn("no leader can be elected", "reason", status.WaitReason)
	}
}

func (c *consensusStage) logSlowness() {
	delays := c.node.GetDelayStatus()
	if delays.IsSlow && !c.isSlow {
		c.config.Logger.Warn("a majority finds this member slow",
			"roundTripTime", delays.RoundTripTime, "lossRatio", delays.LossRatio, "stalledShare", delays.StalledShare)
	}
	c.isSlow = delays.IsSlow
}

func formatID(id raft.MemberID) string { return strconv.FormatUint(uint64(id), 16) }
