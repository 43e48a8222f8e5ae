package proxy

import (
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// convertMemberList replaces the members' client URLs by that of this proxy, as etcd's proxy does, so that
// a client that takes its endpoints from the list stays. Only the first proxy knows the URL.
func (p *Proxy) convertMemberList(info rpc.CallInfo, message []byte) ([]byte, error) {
	url := p.findOwnURL(info)
	if url == "" || info.HasMetadata(wire.ProxiedMetadataKey) || info.HasMetadata(wire.ReplicaURLsMetadataKey) {
		return message, nil
	}
	var response pb.MemberListResponse
	if err := proto.Unmarshal(message, &response); err != nil {
		return nil, err
	}
	for _, member := range response.Members {
		// A member that has not started has no URL.
		if len(member.ClientURLs) > 0 {
			member.ClientURLs = []string{url}
		}
	}
	return proto.Marshal(&response)
}

// findOwnURL uses the address that the client dialed, which, unlike the listener's, is routable and matches the certificate.
func (p *Proxy) findOwnURL(info rpc.CallInfo) string {
	scheme, address := "unix", p.options.SocketPath
	if address == "" {
		// The JSON gateway reports the Host header under the second key.
		scheme, address = "http", cmp.Or(info.GetMetadata(rpc.AuthorityKey), info.GetMetadata("x-forwarded-host"))
	}
	if address == "" {
		return ""
	}
	if info.GetTLSState() != nil {
		scheme += "s"
	}
	return scheme + "://" + address
}
