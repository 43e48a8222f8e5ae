package fsm

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/state/auth"
	"quorate/internal/transport/wire"
)

// Kind is the first byte of a command. It also versions the command: a changed
// layout or meaning gets a new Kind. The layout is
//
//	kind (1 byte) | name length (varint) | name | credential version (varint, only with a name) | request
//
// The name and credential version are the caller's auth.Identity.
type Kind byte

// The values are part of the log format. Each comment names the encoding of the request.
const (
	KindPut             Kind = iota + 1 // etcdserverpb.PutRequest
	KindDelete                          // etcdserverpb.DeleteRangeRequest
	KindTxn                             // etcdserverpb.TxnRequest
	KindCompact                         // etcdserverpb.CompactionRequest
	KindLeaseGrant                      // etcdserverpb.LeaseGrantRequest, with a nonzero ID
	KindLeaseRevoke                     // etcdserverpb.LeaseRevokeRequest
	KindLeaseRenew                      // etcdserverpb.LeaseKeepAliveRequest
	KindAutoCompact                     // etcdserverpb.CompactionRequest, from the leader, without a caller
	KindAuthChange                      // auth.Change
	KindRaiseVersion                    // the cluster version as a varint, without a caller
	KindEstimatedWrite                  // KindPut or KindTxn (1 byte), the proposer's estimate of its Cost (varint), and its request
	KindRegisterSession                 // a session.Name and a secret (8 bytes); the response is the session's ID as a varint, or 0 at a limit
	KindRefusal                         // wire.AppendStatus, without a caller; it makes that error the outcome of a numbered write
	KindExtendToken                     // the signed expiry of the caller's token and its new lifetime, in nanoseconds (8 bytes each)
	KindNumberedWrite                   // instead of the caller and the request: a wire.WriteNumber and a command of another kind
)

// AppendCommand appends the command that executes request on behalf of identity.
func AppendCommand(buffer []byte, kind Kind, identity auth.Identity, request []byte) []byte {
	buffer = protowire.AppendString(append(buffer, byte(kind)), identity.Name)
	if identity.Name != "" {
		buffer = binary.AppendUvarint(buffer, identity.CredentialVersion)
	}
	return append(buffer, request...)
}

// decodeCaller splits what follows the kind of a command.
func decodeCaller(data []byte) (name []byte, credentialVersion uint64, request []byte, err error) {
	name, size := protowire.ConsumeBytes(data)
	if size >= 0 && len(name) > 0 {
		data = data[size:]
		credentialVersion, size = protowire.ConsumeVarint(data)
	}
	if size < 0 {
		return nil, 0, nil, wire.ErrMalformed
	}
	return name, credentialVersion, data[size:], nil
}
