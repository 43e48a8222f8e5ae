package fsm

import (
	"encoding/binary"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/state/command"
	"quorate/internal/state/session"
	"quorate/internal/wire"
)

// These errors describe one copy of a numbered write. Another copy may have been executed.
var (
	ErrUnknownSession = outcome.ErrSessionEnded
	ErrSequenceGap    = status.Error(codes.Unavailable, "quorate: an earlier write of the session is missing")
)

var errOutcomeDropped = status.Error(codes.Unavailable, "quorate: the outcome of the request is unknown: its session exceeded the limit of stored outcomes")

// GetSessions returns the proxies' sessions. The table stays the same across Restore. Any goroutine may call it.
func (m *Machine) GetSessions() *session.Table { return m.sessions }

// PrepareRegistration is PreparePut for a wire.Registration. From cluster version 5 it hashes the secret.
// No secret is valid for a registration that was prepared before that version and applied after it, so its proxy
// registers again.
func (m *Machine) PrepareRegistration(request []byte) (Write, error) {
	registration, err := wire.DecodeRegistration(request)
	if m.GetVersion() >= VersionCoordination {
		registration.Secret = session.HashSecret(registration.AddressName, registration.Secret)
	}
	return Write{Kind: command.KindRegisterSession, Request: registration.Encode()}, err
}

// VerifySessionSecret returns what the log must hold in place of the secret of number, which a proxy has sent.
// Any goroutine may call it.
func (m *Machine) VerifySessionSecret(number wire.WriteNumber) (storedSecret uint64, isValid bool) {
	return m.sessions.VerifySecret(number, m.GetVersion() >= VersionCoordination)
}

// applyNumberedWrite executes c if its number is its session's next one. Every replica builds the
// response, because the proxy may request it from any of them. A proxy's response has no header.
func (m *Machine) applyNumberedWrite(c *command.Decoded, result *Result) {
	number := c.Number
	var outcome Result
	owner := m.sessions.FindSession(number)
	if owner != nil {
		m.sessions.SkipToSequence(owner, number.Sequence)
	}
	switch {
	case owner == nil || number.FirstUnanswered > owner.GetNextSequence():
		// In the second case the proxy has an outcome that this log lacks, as after trust-disk, so no copy will ever fill the gap.
		outcome.Err = ErrUnknownSession
	case number.Sequence > owner.GetNextSequence():
		outcome.Err = ErrSequenceGap
	case number.Sequence < owner.GetNextSequence():
		outcome = m.repeatOutcome(c, owner.FindOutcome(number.Sequence))
	case c.Kind != command.KindRefusal && !m.sessions.AdmitWriter(owner, c.Name):
		outcome.Err = ErrUnknownSession
	default:
		m.executor.omitsHeader = true
		m.applyCommand(c, &outcome)
		m.executor.omitsHeader = false
		m.outcome = m.appendOutcome(m.appendOutcomeOwner(m.outcome[:0], c, &outcome), &outcome)
		m.hashOutcome(number, &outcome)
		m.sessions.RecordOutcome(owner, number, m.outcome, m.GetLogTime())
	}
	if result == nil {
		outcome.Deferred.Close()
		return
	}
	*result = outcome
	if session.IsClientID(number.SessionID) {
		m.completeClientResult(result)
	}
}

// AppendHeader adds the header that the response of a numbered write lacks.
func (d *DeferredResponse) AppendHeader(header wire.Header) {
	d.partialResponse = wire.AppendHeader(d.partialResponse, header)
}

// deferredOutcomeMarker is no gRPC code.
const deferredOutcomeMarker = 0xff

// appendOutcome appends one of these to the result of appendOutcomeOwner. The last needs cluster version 3.
//
//	the encoding of wire.AppendStatus
//	0 | revision (varint) | response
//	deferredOutcomeMarker | revision (varint) | the encoding of DeferredResponse.appendDescription
func (m *Machine) appendOutcome(buffer []byte, result *Result) []byte {
	// A partial response alone can have MaxOutcomeBytes.
	maxResponseBytes, maxBytes := session.MaxOutcomeBytes, 4*session.MaxOutcomeBytes
	if m.GetVersion() >= VersionTenures {
		maxResponseBytes = session.MaxRaisedOutcomeBytes
		maxBytes = session.MaxRaisedOutcomeBytes
	}
	switch {
	case result.Err != nil:
		return wire.AppendStatus(buffer, result.Err)
	case result.Deferred == nil && len(result.Response) <= maxResponseBytes:
		return append(binary.AppendUvarint(append(buffer, byte(codes.OK)), uint64(result.Revision)), result.Response...)
	case result.Deferred != nil && result.Deferred.isStorable(m.GetVersion()):
		buffer = binary.AppendUvarint(append(buffer, deferredOutcomeMarker), uint64(result.Revision))
		if buffer = result.Deferred.appendDescription(buffer, maxBytes); len(buffer) <= maxBytes {
			return buffer
		}
	}
	return wire.AppendStatus(buffer[:0], outcome.ErrResponseLost)
}

// shouldPreserveOutcome selects the descriptions of deferred responses. Their proxy needs them until its fetch has
// succeeded, which can be long after it has received the responses of later writes.
func (m *Machine) shouldPreserveOutcome(encoded []byte) bool {
	if encoded[0] == ownedOutcomeMarker || encoded[0] == attributedOutcomeMarker {
		scanner := wire.Scanner{Remaining: encoded[1:]}
		scanner.ReadBytes()
		encoded = scanner.Remaining
	}
	return m.GetVersion() >= VersionTenures && len(encoded) > 0 && encoded[0] == deferredOutcomeMarker
}

func (m *Machine) decodeOutcome(encoded []byte) Result {
	switch {
	case len(encoded) == 0:
		return Result{Err: errOutcomeDropped}
	case encoded[0] != byte(codes.OK) && encoded[0] != deferredOutcomeMarker:
		return Result{Err: wire.DecodeStatus(encoded)}
	}
	scanner := wire.Scanner{Remaining: encoded[1:]}
	result := Result{Revision: int64(scanner.ReadVarint())}
	if encoded[0] == byte(codes.OK) {
		result.Response = scanner.Remaining
	} else if result.Deferred = reopenDeferredResponse(m.store, scanner.Remaining); result.Deferred == nil {
		result.Err = outcome.ErrResponseLost
	}
	return result
}

func (m *Machine) applyRegistration(userName string, request []byte) error {
	decoded, err := wire.DecodeRegistration(request)
	var id uint64
	switch {
	case err != nil || (decoded.HasRun && m.GetVersion() < VersionQuotas):
		return wire.ErrMalformed
	case m.GetVersion() < VersionQuotas:
		id = m.sessions.Register(decoded.SocketName, decoded.Secret, userName, m.GetLogTime())
	default:
		run := session.Run{Name: decoded.AddressName, FormerName: decoded.SocketName, FirstID: decoded.FirstSessionID, KeepsFormerName: m.GetVersion() >= VersionContenders}
		run.MayEvict = m.GetVersion() >= VersionTenures
		id = m.sessions.RegisterRun(run, decoded.Secret, userName, m.GetLogTime())
	}
	m.executor.response = binary.AppendUvarint(m.executor.response, id)
	return nil
}
