package wire

import (
	"cmp"
	"strconv"
	"strings"
)

// gatewayMetadataKey is added by grpc-gateway, which calls with a certificate of its own.
const gatewayMetadataKey = "grpcgateway-accept"

// IsRelayedCall reports whether a proxy or a gateway makes the call for another client. The
// identity of its connection is then that of the intermediary, and must not authenticate the call.
func IsRelayedCall[Call interface{ HasMetadata(key string) bool }](call Call) bool {
	return call.HasMetadata(ProxiedMetadataKey) || call.HasMetadata(gatewayMetadataKey)
}

// OriginMetadataKey holds the address of the client for which a proxy makes a call. It serves only diagnostics.
const OriginMetadataKey = "quorate-origin"

// ResolveOriginHost returns the machine of a client that the proxy at proxyHost saw
// at reportedHost. A client on a Unix socket or on loopback shares the proxy's machine.
func ResolveOriginHost(reportedHost, proxyHost string) string {
	if reportedHost == "" || reportedHost == "::1" || strings.HasPrefix(reportedHost, "127.") {
		return proxyHost
	}
	return reportedHost
}

type originCall interface {
	GetMetadata(key string) string
	GetRemoteHost() string
}

// GetOriginHost returns the machine of a call's client, which may be behind proxies.
func GetOriginHost(call originCall) string {
	return ResolveOriginHost(call.GetMetadata(OriginMetadataKey), call.GetRemoteHost())
}

// ClientMetadataKey holds a number that tells apart the clients for which a proxy makes calls on one connection.
const ClientMetadataKey = "quorate-separate"

type identifiedCall interface {
	GetMetadata(key string) string
	GetConnectionID() uint64
}

// GetClientID identifies the connection on which a call reached its first proxy, or else this process. It serves only fair sharing.
func GetClientID(call identifiedCall) uint64 {
	// The odd factor keeps the consecutive IDs of two tiers apart.
	const factor = 0x9e3779b97f4a7c15
	// Parsing an empty string would allocate an error.
	downstreamID, _ := strconv.ParseUint(cmp.Or(call.GetMetadata(ClientMetadataKey), "0"), 10, 64)
	return call.GetConnectionID() + downstreamID*factor
}
