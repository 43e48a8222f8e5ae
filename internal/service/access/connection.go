package access

import (
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/state/auth"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

var errRemoteWithoutAuth = status.Error(codes.PermissionDenied, "quorate: this replica has no --trusted-ca-file, so it refuses other machines while auth is disabled")

// getConnection describes the connection on which a request arrived, which may be a proxy's.
func getConnection(info rpc.CallInfo) rpc.CallInfo {
	if caller, isBatched := info.(*batchrpc.Caller); isBatched {
		return caller.Connection
	}
	return info
}

// CheckConnection repeats, for each request, the checks that the listener made when it accepted the connection. They apply with or without a token.
func (c *Control) CheckConnection(state *auth.State, info rpc.CallInfo) error {
	connection := getConnection(info)
	if certificate := connection.GetCertificate(); certificate != nil && state.IsRevoked(certificate.Fingerprint) {
		if _, isBatched := info.(*batchrpc.Caller); isBatched || info.HasMetadata(wire.ProxiedMetadataKey) {
			return batchrpc.ErrRevokedProxy
		}
		return certificate.CheckValidity(true, 0)
	}
	if c.node.Options.RequiresAuth && !state.IsEnabled && !isLocalHost(connection.GetRemoteHost()) {
		return errRemoteWithoutAuth
	}
	return nil
}

// listLocalAddresses returns none after an error, so that only loopback is local.
var listLocalAddresses = sync.OnceValue(func() []net.Addr {
	addresses, _ := net.InterfaceAddrs()
	return addresses
})

// isLocalHost accepts the empty host of a call from this process.
func isLocalHost(host string) bool {
	ip := net.ParseIP(host)
	return host == "" || ip.IsLoopback() || slices.ContainsFunc(listLocalAddresses(), func(address net.Addr) bool {
		network, isIP := address.(*net.IPNet)
		return isIP && network.IP.Equal(ip)
	})
}
