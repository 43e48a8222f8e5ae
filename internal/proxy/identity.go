package proxy

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"

	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// identity holds a call's credentials. The proxy cannot verify them, so it shares an
// upstream stream only between calls whose credentials are equal byte for byte.
type identity struct {
	token, authorization string
	// isExpired keeps a call from joining a stream that opened while the token was valid, so the replica checks it anew.
	isExpired bool
}

func (u *upstream) getIdentity(info rpc.CallInfo) identity {
	caller := identity{token: info.GetMetadata(rpctypes.TokenFieldNameGRPC), authorization: info.GetMetadata(rpctypes.TokenFieldNameSwagger)}
	token := auth.SelectToken(caller.token, caller.authorization)
	caller.isExpired = auth.IsTokenExpired(token, time.Duration(u.logTime.Load()))
	return caller
}

// newMethod returns a method whose calls carry the credentials and metadataPairs.
func (i identity) newMethod(path string, metadataPairs ...string) *rpc.Method {
	metadataPairs = append(metadataPairs, wire.ProxiedMetadataKey, "true")
	if i.token != "" {
		metadataPairs = append(metadataPairs, rpctypes.TokenFieldNameGRPC, i.token)
	}
	if i.authorization != "" {
		metadataPairs = append(metadataPairs, rpctypes.TokenFieldNameSwagger, i.authorization)
	}
	return rpc.NewMethod(path, metadataPairs...)
}

func requiresLeader(info rpc.CallInfo) bool {
	return info.GetMetadata(rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader
}
