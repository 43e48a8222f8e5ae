package fsm

import (
	"encoding/binary"
	"time"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

const tokenExtensionBytes = 16

// BuildTokenExtensionCommand returns the command that makes the token with claims valid for another lifetime.
func BuildTokenExtensionCommand(claims auth.Claims, lifetime time.Duration) []byte {
	request := binary.BigEndian.AppendUint64(nil, uint64(claims.Expiry))
	return command.Append(nil, command.KindExtendToken, claims.Identity,
		binary.BigEndian.AppendUint64(request, uint64(lifetime)))
}

func (m *Machine) applyTokenExtension(caller auth.Identity, request []byte) error {
	if len(request) != tokenExtensionBytes {
		return wire.ErrMalformed
	}
	claims := auth.Claims{Identity: caller, Expiry: time.Duration(binary.BigEndian.Uint64(request))}
	m.tokenExtensions.ExtendToken(claims, m.GetLogTime(), time.Duration(binary.BigEndian.Uint64(request[8:])))
	// Replicas remove an expired extension at different times.
	m.hashChange(caller.CredentialVersion, uint64(claims.Expiry), uint64(max(m.GetTokenExpiry(claims), m.GetLogTime())))
	return nil
}

// GetTokenExpiry returns the log time at which the token with claims expires. Any goroutine may call it.
func (m *Machine) GetTokenExpiry(claims auth.Claims) time.Duration {
	return m.tokenExtensions.GetExpiry(claims)
}
