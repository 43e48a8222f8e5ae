package rpc

import "quorate/internal/wire"

// checkProxyRelease refuses the calls of release 0.1's proxy, the only one that forwards a call without
// naming its client. Package batchrpc checks the later releases.
func checkProxyRelease(s *stream) error {
	if s.HasMetadata(wire.ProxiedMetadataKey) && !s.HasMetadata(ClientMetadataKey) {
		return wire.ErrProxyTooOld
	}
	return nil
}
