package auth

import (
	"crypto/hmac"
	"encoding/binary"
)

// receiptFormat differs from tokenFormat, so that no receipt is the signature of a token.
const receiptFormat = 2

// SignReceipt returns a proof that its holder wrote key at revision.
func (s *State) SignReceipt(key []byte, revision int64) []byte {
	return s.computeSignature(append(binary.BigEndian.AppendUint64([]byte{receiptFormat}, uint64(revision)), key...))
}

// VerifyReceipt reports whether receipt is a result of SignReceipt since auth was last enabled.
func (s *State) VerifyReceipt(receipt, key []byte, revision int64) bool {
	return len(s.SigningKey) > 0 && hmac.Equal(receipt, s.SignReceipt(key, revision))
}
