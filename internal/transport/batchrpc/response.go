package batchrpc

import (
	"bytes"
	"encoding/binary"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
	"quorate/internal/raft"
	"quorate/internal/wire"
)

// Form is the type of a response.
type Form byte

const (
	formHeader Form = iota
	// FormMessage has an etcd response without its header as the body.
	FormMessage
	// FormKeyValue answers a Range that found its one key. The body is the mvccpb.KeyValue without the key.
	FormKeyValue
	// FormError has a gRPC code (1 byte) and its text as the body. For a numbered write it is apply's outcome.
	FormError
	// FormRetry means that this copy of the request has no known outcome.
	FormRetry
	// FormUnknownSession means that apply did not execute this copy, because its session has ended.
	// A body that is not empty means that no other copy was executed either. Release 0.5 sends none, and ignores it.
	FormUnknownSession
	// FormSeparate means that the response is too large for the stream. A read must be sent again as
	// a call of its own. For a write, the body is the request of FetchMethod.
	FormSeparate
	formQuorum
)

// Response answers one Request. A message is a sequence of
//
//	Form (varint) | request ID (zigzag difference) | Header.Revision (zigzag difference) | length (varint) | Body
//	formHeader | ClusterID | MemberID | Term (varints), which apply to the following responses
//	formQuorum | length (varint) | termquerypb.ReadQuorum, which is the condition of the following responses unless it is empty
//
// Differences are to the stream's previous response. Only FormMessage and FormKeyValue have a header,
// and a shorter encoding; see flagCompact.
type Response struct {
	Form   Form
	Header wire.Header
	Body   []byte
}

// KeyResult is the result of a Range that has only a key.
type KeyResult struct {
	RequestID uint64
	// KeyHash is a uniform hash of the key. Results whose VersionID is equal and not 0 must have an equal KeyValue.
	KeyHash, VersionID uint64
	// KeyValue has the Version 0 if the key does not exist.
	KeyValue kv.KeyValue
}

// NewRangeResponse returns the shortest form of a RangeResponse without a header. isSingleKey is set if the request has no range end.
func NewRangeResponse(header wire.Header, message []byte, isSingleKey bool) Response {
	if outer := wire.NewReader(message); isSingleKey && outer.Next() && outer.Tag == wire.RangeKeyValuesField<<3|wire.BytesType {
		// The key is the first field, and is never empty.
		keyValue := wire.Scanner{Remaining: outer.Bytes[1:]}
		keyValue.ReadBytes()
		return Response{Form: FormKeyValue, Header: header, Body: keyValue.Remaining}
	}
	return Response{Form: FormMessage, Header: header, Body: message}
}

// ErrRevokedProxy refuses a request that arrived on a proxy's connection whose certificate was revoked.
// It says nothing about the caller. The replica closes that connection, and the proxy's next one may have a new certificate.
var ErrRevokedProxy = status.Error(codes.Unavailable, "quorate: the certificate of the proxy's connection was revoked")

// IsReplicaFailure reports whether err describes only the replica that returned it, or the connection to it, so that another attempt or another replica may succeed.
func IsReplicaFailure(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCTimeout) || errors.Is(err, rpctypes.ErrGRPCTimeoutDueToLeaderFail) || errors.Is(err, rpctypes.ErrGRPCStopped) ||
		errors.Is(err, ErrRevokedProxy)
}

// overloadedBody is encoded once, because a refusal must cost less than the work that it avoids.
var overloadedBody = wire.AppendStatus(nil, rpctypes.ErrGRPCRequestTooManyRequests)

// NewOverloadedResponse returns the FormError of rpctypes.ErrGRPCRequestTooManyRequests.
func NewOverloadedResponse() Response { return Response{Form: FormError, Body: overloadedBody} }

// IsOverloaded reports whether r equals NewOverloadedResponse.
func (r *Response) IsOverloaded() bool {
	return r.Form == FormError && bytes.Equal(r.Body, overloadedBody)
}

// NewUnknownSessionResponse returns a FormUnknownSession. isNeverExecuted is the result of session.Table.HasEndedBefore.
func NewUnknownSessionResponse(isNeverExecuted bool) Response {
	if isNeverExecuted {
		return Response{Form: FormUnknownSession, Body: []byte{1}}
	}
	return Response{Form: FormUnknownSession}
}

// NewErrorResponse returns the FormError of err.
func NewErrorResponse(err error) Response {
	return Response{Form: FormError, Body: wire.AppendStatus(nil, err)}
}

// GetError returns the status error of a FormError.
func (r *Response) GetError() error {
	if r.Form != FormError {
		return status.Errorf(codes.Internal, "quorate: batch response has the unexpected form %d", r.Form)
	}
	return wire.DecodeStatus(r.Body)
}

// AppendMessage appends the etcd response of a FormMessage or FormKeyValue. key is that of the request.
func (r *Response) AppendMessage(buffer, key []byte) []byte {
	return append(append(r.AppendPrefix(buffer, key), r.Body...), r.GetSuffix()...)
}

// AppendPrefix appends the part of that response that precedes Body.
func (r *Response) AppendPrefix(buffer, key []byte) []byte {
	if buffer = wire.AppendHeader(buffer, r.Header); r.Form == FormMessage {
		return buffer
	}
	const keyField = 1
	buffer = protowire.AppendTag(buffer, wire.RangeKeyValuesField, protowire.BytesType)
	buffer = binary.AppendUvarint(buffer, uint64(1+protowire.SizeBytes(len(key))+len(r.Body)))
	return protowire.AppendBytes(protowire.AppendTag(buffer, keyField, protowire.BytesType), key)
}

var keyValueSuffix = wire.AppendInt(nil, wire.RangeCountField, 1)

// GetSuffix returns the part of that response that follows Body.
func (r *Response) GetSuffix() []byte {
	if r.Form == FormMessage {
		return nil
	}
	return keyValueSuffix
}

// responseState is what both ends of a stream remember of its previous responses.
type responseState struct {
	requestID uint64
	header    wire.Header
	// quorum is the condition of a speculative response, and is otherwise nil.
	quorum *raft.ReadQuorum
	// The sender uses only the endPosition of dictionary.
	dictionary dictionary
	// index is the sender's, and may be nil.
	index *dictionaryIndex
	// flagsOffset and bodyOffset locate the response that awaits finishResponse. bodyOffset is 0 if there is none.
	flagsOffset, bodyOffset int
	// hasEntry is a result of scanResponse.
	hasEntry bool
}

func (s *responseState) appendResponse(message []byte, requestID uint64, response *Response) []byte {
	if response.Form <= FormKeyValue {
		return s.appendCompactResponse(message, requestID, response)
	}
	message = binary.AppendVarint(append(s.finishResponse(message), byte(response.Form)), int64(requestID-s.requestID))
	// The revision is that of the previous response.
	message, s.requestID = binary.AppendVarint(message, 0), requestID
	return protowire.AppendBytes(message, response.Body)
}

// scanResponse reads the next response, whose request is then s.requestID, and whose condition s.quorum.
// If s.hasEntry is then set, its Body needs decodeEntry.
func (s *responseState) scanResponse(scanner *wire.Scanner) (Response, error) {
	s.hasEntry = false
	if err := s.readQuorum(scanner); err != nil {
		return Response{}, err
	}
	if len(scanner.Remaining) > 0 && scanner.Remaining[0] == byte(formHeader) {
		scanner.ReadVarint()
		s.header.ClusterID, s.header.MemberID, s.header.Term = scanner.ReadVarint(), scanner.ReadVarint(), scanner.ReadVarint()
	}
	if isCompactResponse(scanner.Remaining) {
		return s.readCompactResponse(scanner)
	}
	form := scanner.ReadVarint()
	s.requestID += uint64(protowire.DecodeZigZag(scanner.ReadVarint()))
	s.header.Revision += protowire.DecodeZigZag(scanner.ReadVarint())
	response := Response{Form: Form(form), Header: s.header, Body: scanner.ReadBytes()}
	if scanner.IsMalformed || form == uint64(formHeader) || form > uint64(FormSeparate) {
		return Response{}, errMalformed
	}
	return response, nil
}
