package session

import (
	"crypto/sha256"
	"encoding/binary"

	"quorate/internal/wire"
)

// HashSecret returns what the log and the table hold in place of a proxy's secret, from cluster version 5.
// name is the salt, so that one search for a preimage cannot cover all sessions.
func HashSecret(name Name, secret uint64) uint64 {
	var input [len(name) + 8]byte
	copy(input[:], name[:])
	binary.LittleEndian.PutUint64(input[len(name):], secret)
	digest := sha256.Sum256(input[:])
	return binary.LittleEndian.Uint64(digest[:])
}

// VerifySecret returns the secret that the table holds for the session of number, if number has that of its proxy.
// isHashed says whether the table holds the results of HashSecret. Any goroutine may call it.
func (t *Table) VerifySecret(number wire.WriteNumber, isHashed bool) (storedSecret uint64, isValid bool) {
	t.mutex.RLock()
	s := t.findByID(number.SessionID)
	t.mutex.RUnlock()
	if s == nil {
		return 0, false
	}
	if isHashed {
		number.Secret = HashSecret(s.name, number.Secret)
	}
	if number.Secret != s.secret {
		return 0, false
	}
	return s.secret, true
}
