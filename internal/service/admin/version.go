package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/version"
	"quorate/internal/raft"
	"quorate/internal/service/health"
	"quorate/internal/service/node"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// VersionMethod is a method of the version service.
type VersionMethod = rpc.JSONMethod[VersionRequest, VersionInfo]

// VersionRequest has the options of FinalizeUpgradeMethod.
type VersionRequest struct {
	// Version, unless it is 0, must be the replica's SupportedVersion.
	Version             fsm.Version         `json:"version,omitempty"`
	AmbiguousContenders fsm.AmbiguousChoice `json:"ambiguous_contenders,omitempty"`
}

const (
	// DescribeVersionMethod needs no quorum.
	DescribeVersionMethod VersionMethod = "/quorate.Version/Describe"
	// FinalizeUpgradeMethod raises the cluster version to the replica's SupportedVersion. It needs the root role.
	FinalizeUpgradeMethod VersionMethod = "/quorate.Version/Finalize"
	// FinalizeVersionMethod is FinalizeUpgradeMethod, but absent from the releases that ignore VersionRequest.Version.
	FinalizeVersionMethod VersionMethod = "/quorate.Version/FinalizeVersion"
)

// VersionInfo describes a replica's release, its applied cluster version, its TLS files and its placement.
type VersionInfo struct {
	Release          string      `json:"release,omitempty"`
	ClusterVersion   fsm.Version `json:"cluster_version,omitempty"`
	SupportedVersion fsm.Version `json:"supported_version,omitempty"`
	// PromisedVersion exceeds ClusterVersion while a finalization is incomplete.
	PromisedVersion fsm.Version `json:"promised_version,omitempty"`
	// Version6Revision is 0 before cluster version 6. The items of queues that were submitted up to it have no mark.
	Version6Revision int64 `json:"version_6_revision,omitempty"`

	Certificates []health.Certificate `json:"certificates,omitempty"`
	health.Placement
	health.History
	health.SpareReport
}

// GetPlacement returns the replica's zone and its delay to the others.
func (s *Service) GetPlacement() health.Placement {
	replicaStatus := s.node.Replica.GetStatus()
	return health.Placement{Zone: s.node.Replica.GetZone(), IsSlow: replicaStatus.IsSlow, QuorumDelaySeconds: replicaStatus.QuorumDelay.Seconds()}
}

// PromiseCollector holds the members' promises to support a cluster version.
type PromiseCollector interface {
	// CollectPromises returns nil once every member has durably promised to support version.
	CollectPromises(ctx context.Context, membership raft.Membership, version uint32) error
	GetPromisedVersion() uint32
}

// RegisterVersion adds the version service to router.
func (s *Service) RegisterVersion(router *rpc.Router, promises PromiseCollector, listCertificates func() []health.Certificate) {
	describeVersion := func(err error) (VersionInfo, error) {
		if err != nil {
			return VersionInfo{}, err
		}
		promisedVersion := fsm.Version(promises.GetPromisedVersion())
		return VersionInfo{
			Release: version.GetRelease(), ClusterVersion: s.node.Machine.GetVersion(), SupportedVersion: fsm.NewestVersion,
			PromisedVersion: promisedVersion, Certificates: listCertificates(), Placement: s.GetPlacement(), History: s.GetHistory(),
			SpareReport: s.GetSpareReport(), Version6Revision: s.node.Machine.GetVersion6Revision(),
		}, nil
	}
	DescribeVersionMethod.RegisterHandler(router, func(ctx context.Context, _ VersionRequest) (VersionInfo, error) {
		return describeVersion(s.access.AuthorizeDiagnosticCall(ctx))
	})
	for _, method := range []VersionMethod{FinalizeUpgradeMethod, FinalizeVersionMethod} {
		method.RegisterHandler(router, func(ctx context.Context, request VersionRequest) (VersionInfo, error) {
			return describeVersion(s.finalizeUpgrade(ctx, promises, request))
		})
	}
}

// finalizeUpgrade may overlap a membership change: a new member adopts the promise before it receives any entry.
func (s *Service) finalizeUpgrade(ctx context.Context, promises PromiseCollector, request VersionRequest) (err error) {
	logOutcome := s.audit.BeginAction(ctx, "upgrade.finalize")
	defer func() { logOutcome(err) }()
	if _, err := s.access.ConfirmRoot(ctx); err != nil {
		return err
	}
	if request.Version != 0 && request.Version != fsm.NewestVersion {
		return status.Errorf(codes.FailedPrecondition, "the replica supports cluster version %d, and the command %d: "+
			"use the same release for both", fsm.NewestVersion, request.Version)
	}
	if s.node.Machine.GetVersion() == fsm.NewestVersion {
		return nil
	}
	// From VersionCoordination, an import or an earlier finalization has decided every key.
	ambiguousContenders := s.node.Machine.ListAmbiguousContenders()
	if s.node.Machine.GetVersion() >= fsm.VersionCoordination {
		ambiguousContenders = nil
	}
	// A promise prevents a rollback, so every refusal precedes it.
	contenders, err := request.AmbiguousContenders.SelectContenders(ambiguousContenders)
	if err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	command := fsm.BuildFinalizeCommand(contenders)
	if len(command) > wire.MaxRequestBytes {
		return status.Errorf(codes.FailedPrecondition, "the %d ambiguous keys exceed %d bytes: delete some, or declare them data",
			len(contenders), wire.MaxRequestBytes)
	}
	if err := promises.CollectPromises(ctx, s.node.Replica.GetStatus().Membership, uint32(fsm.NewestVersion)); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	_, err = s.node.Replica.ProposeAndWait(ctx, command)
	return node.ConvertError(err)
}
