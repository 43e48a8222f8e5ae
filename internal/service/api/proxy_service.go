package api

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/service/access"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/netaddr"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// readCapacityPerCore is the load, in batched reads per second, that takes about a third of a core.
const readCapacityPerCore = 150_000

// proxyService answers a proxy's probes and issues its tokens.
type proxyService struct {
	backend *Backend
	load    batchrpc.LoadMeter
}

func registerProxyService(router *rpc.Router, backend *Backend) {
	s := &proxyService{backend: backend}
	router.HandleStream(batchrpc.ExchangeMethod,
		batchrpc.NewStreamHandler(&s.load, backend.Node.Options.Logger, backend.Executor.NewBatchHandler))
	router.HandleUnary(batchrpc.FetchMethod, backend.Executor.HandleFetch)
	router.HandleUnary(batchrpc.IssueTokenMethod, backend.Executor.BuildBarrierHandler(s.issueToken))
	router.HandleUnary(batchrpc.TermQueryMethod, backend.Executor.BuildTermQueryHandler())
	router.HandleUnary(wire.ProbeMethod, s.handleProbe)
	members := &memberStreams{getMembers: backend.Node.Replica.GetMembersAndLeader}
	router.HandleStream(wire.WatchMembersMethod, members.handleStream)
	router.HandleUnary(batchrpc.ReportOverloadMethod, s.handleOverloadReport)
}

// handleOverloadReport answers batchrpc.ReportOverloadMethod. A rack proxy has no user, so its certificate suffices.
func (s *proxyService) handleOverloadReport(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) {
	b := s.backend
	lacksCredentials := b.Node.Machine.GetAuthState().IsEnabled && call.GetCertificate() == nil
	if lacksCredentials || call.HasMetadata(wire.ProxiedMetadataKey) {
		call.Fail(flushQueue, rpctypes.ErrGRPCPermissionDenied)
		return
	}
	b.Node.Replica.ReportOverload()
	call.Reply(flushQueue, nil)
}

// handleProbe answers wire.ProbeMethod.
func (s *proxyService) handleProbe(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) {
	claim, err := wire.DecodeHistoryClaim(request)
	if err != nil {
		call.Fail(flushQueue, err)
		return
	}
	respondAfterBarrier := s.backend.Executor.BuildBarrierHandler(func(info rpc.CallInfo) ([]byte, error) {
		if err := s.backend.Admin.CheckHistoryClaim(info, claim); err != nil {
			return nil, err
		}
		return s.encodeStatus(info)
	})
	respondAfterBarrier(flushQueue, call, nil)
}

func (s *proxyService) encodeStatus(info rpc.CallInfo) ([]byte, error) {
	b := s.backend
	response := batchrpc.Status{Header: b.Node.GetHeader(0), LogTime: b.Node.Machine.GetLogTime(), Tier: batchrpc.ReplicaTier}
	response.AncestorIDs = b.Node.Machine.GetOrigin().AncestorIDs
	response.Zone, response.Clock = b.Node.Replica.GetZone(), clock.ReadMonotonic()
	response.Load, response.ReadLatency = s.load.MeasureLoad(response.Clock)
	if state := b.Node.Machine.GetAuthState(); state.IsEnabled {
		response.AuthEpoch = int64(state.EnableVersion)
	}
	membership, leaderID := b.Node.Replica.GetMembersAndLeader()
	response.IsVoter = membership.IsVoter(raft.MemberID(b.Node.MemberID))
	if leaderID == raft.MemberID(b.Node.MemberID) && !b.Node.Replica.UsesLeaderLease() {
		response.ReadCapacity = int64(b.Node.Options.CoreCount) * readCapacityPerCore
		response.RequiredVoterCount = membership.GetQuorumSize() - 1
		response.PeerRoundTrip = b.Node.Replica.GetBaseRoundTripTime()
	}
	for _, member := range membership {
		if address := netaddr.StripScheme(member.ClientAddress); address != "" {
			response.MemberAddresses = append(response.MemberAddresses, address)
			if member.ID == leaderID {
				response.LeaderAddress = address
			}
		}
	}
	// A proxy forwards the metadata of a probe, but not that of a write.
	if info.HasMetadata(wire.WriteNumberMetadataKey) && !info.HasMetadata(wire.ProxiedMetadataKey) {
		return wire.AppendAcceptsWriteNumbers(response.Encode()), nil
	}
	return response.Encode(), nil
}

// issueToken returns a token for the user of the caller's certificate, or only a TTL while auth is disabled.
func (s *proxyService) issueToken(info rpc.CallInfo) ([]byte, error) {
	b := s.backend
	if access.GetToken(info) != "" {
		// A token must not outlive its expiry by being exchanged for another.
		return nil, rpctypes.ErrGRPCInvalidAuthMgmt
	}
	state := b.Node.Machine.GetAuthState()
	response := wire.AppendInt(nil, batchrpc.TokenTTLField, int64(b.Node.Options.TokenTTL))
	identity, err := b.Access.ConfirmCaller(info)
	if err != nil || identity.Name == "" {
		return response, err
	}
	return wire.AppendBytes(response, batchrpc.TokenField, []byte(state.SignToken(identity, b.Node.Machine.GetLogTime()+b.Node.Options.TokenTTL))), nil
}
