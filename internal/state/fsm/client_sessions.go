package fsm

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"quorate/internal/state/command"
	"quorate/internal/state/session"
	"quorate/internal/wire"
	"quorate/internal/wire/writesessionpb"
)

const secretBytes = 8

// PrepareClientSession is PreparePut for a writesessionpb.OpenWriteSessionRequest.
func (m *Machine) PrepareClientSession(message []byte) (Write, error) {
	if m.GetVersion() < VersionCoordination {
		return Write{}, ErrUpgradeNotFinalized
	}
	var request writesessionpb.OpenWriteSessionRequest
	if proto.Unmarshal(message, &request) != nil {
		return Write{}, wire.ErrMalformed
	}
	storedSecret := session.HashClientSecret(request.Secret)
	return Write{Kind: command.KindOpenClientSession, Request: binary.LittleEndian.AppendUint64(nil, storedSecret)}, nil
}

func (m *Machine) applyOpenClientSession(request []byte) error {
	if m.GetVersion() < VersionCoordination {
		return ErrUpgradeNotFinalized
	}
	if len(request) != secretBytes {
		return wire.ErrMalformed
	}
	id := m.sessions.OpenClientSession(binary.LittleEndian.Uint64(request), m.GetLogTime())
	m.executor.response = wire.AppendInt(m.executor.response, writesessionpb.SessionIDField, int64(id))
	m.executor.appendHeader(m.store.GetRevision())
	return nil
}

// completeClientResult turns the result of a numbered write into the answer to a client, which has no proxy to add
// the header.
func (m *Machine) completeClientResult(result *Result) {
	header := m.executor.header
	header.Revision = result.Revision
	switch {
	case result.Err == ErrUnknownSession: //nolint:errorlint // It is never wrapped.
		// It says nothing about the other copies.
	case result.Err != nil:
		result.Err = writesessionpb.MarkFinal(result.Err)
	case result.Deferred != nil:
		result.Deferred.AppendHeader(header)
	default:
		// The response may be the stored outcome, and m.outcome is free again.
		m.outcome = wire.AppendHeader(append(m.outcome[:0], result.Response...), header)
		result.Response = m.outcome
	}
}
