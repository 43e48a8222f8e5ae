package wire

// gatewayMetadataKey is added by grpc-gateway, which calls with a certificate of its own.
const gatewayMetadataKey = "grpcgateway-accept"

// IsRelayedCall reports whether a proxy or a gateway makes the call for another client. The
// identity of its connection is then that of the intermediary, and must not authenticate the call.
func IsRelayedCall[Call interface{ HasMetadata(key string) bool }](call Call) bool {
	return call.HasMetadata(ProxiedMetadataKey) || call.HasMetadata(gatewayMetadataKey)
}
