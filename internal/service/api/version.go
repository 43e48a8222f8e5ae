package api

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/internal/platform/version"
	"quorate/internal/raft"
	"quorate/internal/service/health"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
)

const versionServiceName = "quorate.Version"

// VersionMethod is a method of the version service. Each takes Empty, and returns a VersionInfo as JSON in a BytesValue.
type VersionMethod string

const (
	// DescribeVersion needs no quorum.
	DescribeVersion VersionMethod = "Describe"
	// FinalizeUpgrade raises the cluster version to the replica's SupportedVersion. It needs the root role.
	FinalizeUpgrade VersionMethod = "Finalize"
)

// VersionInfo describes a replica's release, its applied cluster version, its TLS files and its placement.
type VersionInfo struct {
	Release          string      `json:"release,omitempty"`
	ClusterVersion   fsm.Version `json:"cluster_version,omitempty"`
	SupportedVersion fsm.Version `json:"supported_version,omitempty"`

	Certificates []health.Certificate `json:"certificates,omitempty"`
	health.Placement
}

// GetPlacement returns the replica's zone and its delay to the others.
func (b *Backend) GetPlacement() health.Placement {
	replicaStatus := b.replica.GetStatus()
	return health.Placement{Zone: b.replica.GetZone(), IsSlow: replicaStatus.IsSlow, QuorumDelaySeconds: replicaStatus.QuorumDelay.Seconds()}
}

// CallVersionService is the client of RegisterVersion.
func CallVersionService(ctx context.Context, conn grpc.ClientConnInterface, method VersionMethod) (info VersionInfo, err error) {
	var response wrapperspb.BytesValue
	if err = conn.Invoke(ctx, "/"+versionServiceName+"/"+string(method), &emptypb.Empty{}, &response); err == nil {
		err = json.Unmarshal(response.Value, &info)
	}
	return info, err
}

// PromiseCollector returns nil once every member has durably promised to support version.
type PromiseCollector func(membership raft.Membership, version uint32) error

// RegisterVersion adds the version service to router.
func RegisterVersion(router *rpc.Router, backend *Backend, collectPromises PromiseCollector, listCertificates func() []health.Certificate) {
	router.RegisterService(&grpc.ServiceDesc{ServiceName: versionServiceName, Methods: []grpc.MethodDesc{
		backend.buildVersionMethod(DescribeVersion, listCertificates, backend.authorizeDiagnosticCall),
		backend.buildVersionMethod(FinalizeUpgrade, listCertificates, func(ctx context.Context) error { return backend.finalizeUpgrade(ctx, collectPromises) }),
	}}, nil)
}

func (b *Backend) buildVersionMethod(method VersionMethod, listCertificates func() []health.Certificate, run func(context.Context) error) grpc.MethodDesc {
	handler := func(_ any, ctx context.Context, decodeRequest func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if err := decodeRequest(&emptypb.Empty{}); err != nil {
			return nil, err
		}
		if err := run(ctx); err != nil {
			return nil, err
		}
		encoded, err := json.Marshal(VersionInfo{version.GetRelease(), b.machine.GetVersion(), fsm.NewestVersion, listCertificates(), b.GetPlacement()})
		return wrapperspb.Bytes(encoded), err
	}
	return grpc.MethodDesc{MethodName: string(method), Handler: handler}
}

// finalizeUpgrade may overlap a membership change: a new member adopts the promise before it receives any entry.
func (b *Backend) finalizeUpgrade(ctx context.Context, collectPromises PromiseCollector) (err error) {
	logOutcome := b.beginAudit(ctx, "upgrade.finalize")
	defer func() { logOutcome(err) }()
	if _, err := b.confirmRoot(ctx); err != nil {
		return err
	}
	if err := b.waitForBarrier(ctx); err != nil || b.machine.GetVersion() == fsm.NewestVersion {
		return err
	}
	if err := collectPromises(b.replica.GetStatus().Membership, uint32(fsm.NewestVersion)); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	_, err = b.replica.ProposeAndWait(ctx, fsm.BuildVersionCommand(fsm.NewestVersion))
	return convertError(err)
}

// requireVersion must follow a barrier.
func (b *Backend) requireVersion(required fsm.Version) error {
	if actual := b.machine.GetVersion(); actual < required {
		return status.Errorf(codes.FailedPrecondition, "quorate: the cluster version is %d, expected %d: run `quorate upgrade finalize`", actual, required)
	}
	return nil
}
