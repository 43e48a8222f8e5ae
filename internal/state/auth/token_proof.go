package auth

import "crypto/hmac"

// tokenProofFormat differs from receiptFormat and the formats of tokens.
const tokenProofFormat = 4

// SignTokenProof returns a proof that its holder presented token before its expiry.
func (s *State) SignTokenProof(token string) [16]byte {
	return [16]byte(s.computeSignature(append([]byte{tokenProofFormat}, token...)))
}

// VerifyTokenProof reports whether proof is the result of SignTokenProof for token, with the current signing key.
func (s *State) VerifyTokenProof(proof [16]byte, token string) bool {
	expected := s.SignTokenProof(token)
	return len(s.SigningKey) > 0 && hmac.Equal(proof[:], expected[:])
}
