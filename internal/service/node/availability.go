package node

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/transport/rpc"
)

// ErrUnverified makes etcd's Go client repeat the request, which was not proposed, on another endpoint.
var ErrUnverified = status.Error(codes.Unavailable, outcome.NotProposedText)

// AdmitCall refuses every call on an unverified replica, and a require-leader call on one that is cut off. During an election such a call waits.
func (n *Node) AdmitCall(info rpc.CallInfo) error {
	if n.IsCutOff() && rpc.RequiresLeader(info) {
		return rpctypes.ErrGRPCNoLeader
	}
	if !n.Replica.IsVerified() {
		return ErrUnverified
	}
	return nil
}

// WaitForBarrier admits the call of a generated handler and takes the read barrier.
func (n *Node) WaitForBarrier(ctx context.Context) error {
	if err := n.AdmitCall(rpc.GetCallInfo(ctx)); err != nil {
		return err
	}
	return ConvertError(n.Replica.WaitForReadBarrier(ctx))
}

// IsCutOff reports whether the replica has had no quorum for longer than an election takes, and knows no leader.
func (n *Node) IsCutOff() bool {
	return n.Replica.GetLeaderlessDuration() > n.Options.ElectionTimeout*3/2
}

// HasLostLeader selects when require-leader streams end. The timeout is etcd's, and hides elections with several rounds.
func (n *Node) HasLostLeader() bool {
	return n.Replica.GetLeaderlessDuration() >= 3*n.Options.ElectionTimeout
}

// IsImpaired reports whether the replica may be unable to commit.
func (n *Node) IsImpaired() bool { return n.IsCutOff() || !n.Replica.IsAvailable() }

// DescribeProblem says why the replica cannot serve consistent requests, or returns "".
func (n *Node) DescribeProblem() string {
	switch replicaStatus := n.Replica.GetStatus(); {
	case replicaStatus.IsDiskStalled:
		return "the disk is stalled: a write has not completed within the election timeout"
	case replicaStatus.WaitReason != "":
		return replicaStatus.WaitReason
	case replicaStatus.LeaderID == 0:
		return rpctypes.ErrNoLeader.Error()
	case !replicaStatus.IsVerified:
		return "catching up with the leader, because the disk is not known to be current"
	case !replicaStatus.IsAvailable:
		return "no read barrier has succeeded recently"
	}
	return ""
}
