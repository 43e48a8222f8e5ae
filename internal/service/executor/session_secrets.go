package executor

import (
	"quorate/internal/state/fsm"
	"quorate/internal/wire"
)

// maxCachedSecrets exceeds the number of host proxies behind one rack proxy.
const maxCachedSecrets = 4096

// secretCache holds the verified secrets of a stream by session ID, so that a write needs neither a hash nor the lock
// of the session table. An entry can outlive its session, whose writes apply then refuses.
type secretCache map[uint64]verifiedSecret

type verifiedSecret struct {
	proxySecret, storedSecret uint64
}

// verifySecret is that of machine.
func (c secretCache) verifySecret(machine *fsm.Machine, number wire.WriteNumber) (storedSecret uint64, isValid bool) {
	if cached, isFound := c[number.SessionID]; isFound && cached.proxySecret == number.Secret {
		return cached.storedSecret, true
	}
	storedSecret, isValid = machine.VerifySessionSecret(number)
	if !isValid {
		return 0, false
	}
	if len(c) == maxCachedSecrets {
		clear(c)
	}
	c[number.SessionID] = verifiedSecret{proxySecret: number.Secret, storedSecret: storedSecret}
	return storedSecret, true
}
