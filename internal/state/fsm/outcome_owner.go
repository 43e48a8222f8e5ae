package fsm

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv/outcome"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// These markers are no gRPC codes.
const (
	ownedOutcomeMarker      = 0xfe
	attributedOutcomeMarker = 0xfd
)

// errNumberTaken does not claim that nothing was executed, because the name of a certificate can change between two copies.
var errNumberTaken = status.Error(codes.Unavailable,
	"quorate: the outcome of the request is unknown: another user has used its number in the proxy's session")

// appendOutcomeOwner starts the stored outcome of c. From cluster version 4, one with the result of a user's read has the
// first of these prefixes. From version 5, any other success under auth has the second.
//
//	ownedOutcomeMarker | length, user name
//	attributedOutcomeMarker | length, user name
func (m *Machine) appendOutcomeOwner(buffer []byte, c *command.Decoded, result *Result) []byte {
	responseKind := c.Kind
	if c.Condition.Kind != 0 {
		responseKind = command.KindTxn
	}
	switch version := m.GetVersion(); {
	case len(c.Name) > 0 && version >= VersionContenders && (result.Deferred != nil || hasReadResult(responseKind, result.Response)):
		return protowire.AppendBytes(append(buffer, ownedOutcomeMarker), c.Name)
	case result.Err == nil && version >= VersionCoordination && m.GetAuthState().IsEnabled:
		return protowire.AppendBytes(append(buffer, attributedOutcomeMarker), c.Name)
	default:
		return buffer
	}
}

// repeatOutcome answers c, which has the number of the write that stored encoded. That is a copy of c, unless the
// session's secret has leaked.
func (m *Machine) repeatOutcome(c *command.Decoded, encoded []byte) Result {
	if len(encoded) == 0 || (encoded[0] != ownedOutcomeMarker && encoded[0] != attributedOutcomeMarker) {
		return m.decodeOutcome(encoded)
	}
	scanner := wire.Scanner{Remaining: encoded[1:]}
	isOwner, state := string(scanner.ReadBytes()) == string(c.Name), m.GetAuthState()
	switch _, err := state.ResolveUser(c.GetIdentity()); {
	case !state.IsEnabled:
	case !isOwner && len(c.Name) > 0 && m.GetVersion() >= VersionCoordination:
		return Result{Err: errNumberTaken}
	case encoded[0] == ownedOutcomeMarker && (err != nil || !isOwner):
		return Result{Err: outcome.ErrResponseWithheld}
	}
	return m.decodeOutcome(scanner.Remaining)
}

// hasReadResult reports whether the response of a command of kind has a previous value, a range or a contender.
func hasReadResult(kind command.Kind, response []byte) bool {
	isAcquisition := kind == command.KindAcquire || kind == command.KindAcquireAll || kind == command.KindAcquireAny
	if isAcquisition || kind == command.KindBreak || isPrimitiveKind(kind) {
		return true
	}
	const previousOfPutTag, listTag = 2<<3 | wire.BytesType, 3<<3 | wire.BytesType
	// A variable of the loop would be copied in each iteration, which took 4% of apply.
	reader := wire.NewReader(response)
	for reader.Next() {
		if (kind == command.KindPut && reader.Tag == previousOfPutTag) ||
			(reader.Tag == listTag && (kind == command.KindDelete || (kind == command.KindTxn && hasOperationReadResult(reader.Bytes)))) {
			return true
		}
	}
	return false
}

// hasOperationReadResult is hasReadResult for an etcdserverpb.ResponseOp.
func hasOperationReadResult(operation []byte) bool {
	const putField, deleteField, txnField = 2, 3, 4
	reader := wire.NewReader(operation)
	switch reader.Next(); reader.Tag >> 3 {
	case putField:
		return hasReadResult(command.KindPut, reader.Bytes)
	case deleteField:
		return hasReadResult(command.KindDelete, reader.Bytes)
	case txnField:
		return hasReadResult(command.KindTxn, reader.Bytes)
	}
	return true
}
