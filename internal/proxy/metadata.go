package proxy

import (
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/state/auth"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// maxCachedMethods bounds the encoded headers that are kept.
	maxCachedMethods = 1024
	// maxMetadataBytes is half of the header block at which a replica closes the connection that all workers share.
	maxMetadataBytes = 32 << 10
	// separateMetadataKey tells an upstream proxy to pass the call on as it is.
	separateMetadataKey = rpc.ClientMetadataKey
)

var (
	errMetadataSize    = status.Errorf(codes.ResourceExhausted, "quorate proxy: metadata exceeds %d bytes", maxMetadataBytes)
	barrierProbeMethod = rpc.NewMethod(wire.ProbeMethod, separateMetadataKey, "true")
)

func getOwnToken(info rpc.CallInfo) string {
	return auth.SelectToken(info.GetMetadata(rpctypes.TokenFieldNameGRPC), info.GetMetadata(rpctypes.TokenFieldNameSwagger))
}

// getToken returns the token that stands for a call upstream. Only a replica can verify it.
func (p *Proxy) getToken(info rpc.CallInfo) string {
	if p.identity.isLentTo(info) {
		return p.identity.getToken()
	}
	return getOwnToken(info)
}

// methodCache holds encoded request headers, by path and metadata.
type methodCache struct {
	mutex   sync.Mutex
	methods map[string]*rpc.Method
	// key and pairs are scratch memory.
	key   []byte
	pairs []string
}

// getMethod returns the upstream method for a call to path, with token, the call's other metadata, and the
// keys and values of extraPairs.
func (c *methodCache) getMethod(
	path string, info rpc.CallInfo, token string, extraPairs ...string,
) (*rpc.Method, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pairs = append(c.pairs[:0],
		wire.ProxiedMetadataKey, "true", separateMetadataKey, rpc.FormatClientPath(rpc.GetClientPath(info)),
		rpctypes.TokenFieldNameGRPC, token, wire.OriginMetadataKey, wire.GetOriginHost(info),
	)
	c.pairs = append(c.pairs, extraPairs...)
	info.VisitMetadata(func(key, value string) {
		switch key {
		case wire.ProxiedMetadataKey, wire.OriginMetadataKey, separateMetadataKey, rpctypes.TokenFieldNameGRPC,
			rpctypes.TokenFieldNameSwagger, wire.MinRevisionMetadataKey:
		default:
			c.pairs = append(c.pairs, key, value)
		}
	})
	// Lengths make the key unambiguous for binary values.
	c.key = protowire.AppendString(c.key[:0], path)
	for _, text := range c.pairs {
		c.key = protowire.AppendString(c.key, text)
	}
	if len(c.key) > maxMetadataBytes {
		return nil, errMetadataSize
	}
	method := c.methods[string(c.key)]
	if method == nil {
		if c.methods == nil || len(c.methods) >= maxCachedMethods {
			c.methods = map[string]*rpc.Method{}
		}
		method = rpc.NewMethod(path, c.pairs...)
		c.methods[string(c.key)] = method
	}
	return method, nil
}
