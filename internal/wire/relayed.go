package wire

import (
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

// ReplicaURLsMetadataKey makes a proxy leave the client URLs in a MemberList as the replicas advertise them.
const ReplicaURLsMetadataKey = "quorate-replica-urls"
