package lockcall

import "crypto/sha256"

// Secret lets its holder end the calls of one process, including those that hold a lock.
// The log and the state, which an archive copies, have only its ProcessID.
type Secret [16]byte

// ParseSecret returns false if data has another length than a Secret.
func ParseSecret(data []byte) (secret Secret, isValid bool) {
	copy(secret[:], data)
	return secret, len(data) == len(secret)
}

// DeriveProcessID returns a hash that does not reveal s.
func (s Secret) DeriveProcessID() ProcessID {
	digest := sha256.Sum256(s[:])
	return ProcessID(digest[:])
}
