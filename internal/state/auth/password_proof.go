package auth

import (
	"crypto/hmac"
	"encoding/binary"
	"time"
)

// A password proof is a MAC of the password that a login presented. etcd's clients log in for each stream and send
// their previous token along, so any replica can repeat the check without bcrypt. Only the token holds the proof.
const (
	// passwordProofFormat differs from the formats of tokens, token proofs and receipts.
	passwordProofFormat = 5
	passwordProofBytes  = 16
	// passwordProofFlag is no new token format, because a proxy of release 0.4 must still tell users apart.
	// It takes the proof, which is the same in all tokens of a user, for the end of the name.
	passwordProofFlag = 1 << 63
)

// SignPasswordToken is SignToken with the proof of password, which must match user.PasswordHash.
// Releases before cluster version 5 cannot verify it.
func (s *State) SignPasswordToken(user *User, password string, expiry time.Duration) string {
	content := append(encodeTokenHeader(s.Version|passwordProofFlag, expiry), user.Name...)
	return s.signTokenContent(append(content, s.computePasswordProof(user, password)...))
}

// ComparePasswordProof reports whether token is an unrevoked token of user with a proof, and if so, whether that is
// the proof of password. It ignores the token's expiry, because an open stream outlives that.
func (s *State) ComparePasswordProof(token string, user *User, password string) (hasProof, isMatch bool) {
	claims, content, signature := decodeToken(token)
	if !s.isAuthentic(claims, content, signature) {
		return false, false
	}
	_, proof := splitPasswordProof(content)
	if owner, err := s.ResolveUser(claims.Identity); err != nil || owner != user || proof == nil {
		return false, false
	}
	return true, hmac.Equal(proof, s.computePasswordProof(user, password))
}

func (s *State) computePasswordProof(user *User, password string) []byte {
	content := []byte{passwordProofFormat}
	for _, part := range [...]string{user.Name, string(user.PasswordHash), password} {
		content = append(binary.AppendUvarint(content, uint64(len(part))), part...)
	}
	return s.computeSignature(content)[:passwordProofBytes]
}

// splitPasswordProof splits what follows the header in a token's content. Both results are nil if that is too short.
func splitPasswordProof(content []byte) (body, proof []byte) {
	body = content[tokenHeaderBytes:]
	if binary.BigEndian.Uint64(content[1:])&passwordProofFlag == 0 {
		return body, nil
	}
	proofOffset := len(body) - passwordProofBytes
	if proofOffset < 0 {
		return nil, nil
	}
	return body[:proofOffset], body[proofOffset:]
}
