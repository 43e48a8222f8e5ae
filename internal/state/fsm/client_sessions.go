package fsm

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"quorate/internal/state/command"
	"quorate/internal/state/session"
	"quorate/internal/wire"
	"quorate/internal/wire/writesessionpb"
)

const secretBytes, saltBytes = 8, 4

// PrepareClientSession is PreparePut for a writesessionpb.OpenWriteSessionRequest. randomBits selects the salt.
func (m *Machine) PrepareClientSession(message []byte, randomBits uint32) (Write, error) {
	if m.GetVersion() < VersionCoordination {
		return Write{}, ErrUpgradeNotFinalized
	}
	var request writesessionpb.OpenWriteSessionRequest
	if proto.Unmarshal(message, &request) != nil {
		return Write{}, wire.ErrMalformed
	}
	var salt uint32
	var encodedSalt []byte
	if m.GetVersion() >= VersionTenures {
		salt = randomBits % session.SaltCount
		encodedSalt = binary.LittleEndian.AppendUint32(nil, salt)
	}
	storedSecret := binary.LittleEndian.AppendUint64(nil, session.HashClientSecret(salt, request.Secret))
	return Write{Kind: command.KindOpenClientSession, Request: append(storedSecret, encodedSalt...)}, nil
}

// applyOpenClientSession takes the hashed secret, and from cluster version 6 its salt. A replica that had not applied
// that version yet has used the salt 0 and omitted it.
func (m *Machine) applyOpenClientSession(userName string, request []byte) error {
	version := m.GetVersion()
	if version < VersionCoordination {
		return ErrUpgradeNotFinalized
	}
	var salt uint32
	if version >= VersionTenures && len(request) == secretBytes+saltBytes {
		salt = binary.LittleEndian.Uint32(request[secretBytes:]) % session.SaltCount
	} else if len(request) != secretBytes {
		return wire.ErrMalformed
	}
	storedSecret := binary.LittleEndian.Uint64(request)
	var id uint64
	if version >= VersionTenures {
		id = m.sessions.OpenUserSession(salt, storedSecret, userName, m.GetLogTime())
	} else {
		id = m.sessions.OpenClientSession(storedSecret, m.GetLogTime())
	}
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
