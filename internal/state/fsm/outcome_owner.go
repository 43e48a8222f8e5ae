package fsm

import (
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv/outcome"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// ownedOutcomeMarker is no gRPC code.
const ownedOutcomeMarker = 0xfe

// appendOutcomeOwner starts the stored outcome of c. From cluster version 4, one with the result of a user's read has the prefix
//
//	ownedOutcomeMarker | length, user name
func (m *Machine) appendOutcomeOwner(buffer []byte, c *command.Decoded, result *Result) []byte {
	responseKind := c.Kind
	if c.Condition.Kind != 0 {
		responseKind = command.KindTxn
	}
	if len(c.Name) == 0 || m.GetVersion() < VersionContenders || (result.Deferred == nil && !hasReadResult(responseKind, result.Response)) {
		return buffer
	}
	return protowire.AppendBytes(append(buffer, ownedOutcomeMarker), c.Name)
}

// repeatOutcome answers c, which is a further copy of the write that stored encoded.
func (m *Machine) repeatOutcome(c *command.Decoded, encoded []byte) Result {
	if len(encoded) == 0 || encoded[0] != ownedOutcomeMarker {
		return m.decodeOutcome(encoded)
	}
	scanner := wire.Scanner{Remaining: encoded[1:]}
	owner, state := scanner.ReadBytes(), m.GetAuthState()
	if _, err := state.ResolveUser(c.GetIdentity()); state.IsEnabled && (err != nil || string(owner) != string(c.Name)) {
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
	for reader := wire.NewReader(response); reader.Next(); {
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
