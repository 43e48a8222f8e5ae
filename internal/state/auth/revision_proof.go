package auth

import (
	"crypto/hmac"
	"encoding/binary"
)

// A revision proof shows that a cluster has reached a revision. It grants nothing, so any caller may have one. It is
//
//	revision (8 bytes) | the start of an HMAC-SHA256 (16)
const (
	// revisionProofFormat differs from the formats of tokens, receipts and the other proofs.
	revisionProofFormat = 6
	revisionProofBytes  = 24
)

// SignRevision returns the proof for revision, or nil while auth is disabled.
func (s *State) SignRevision(clusterID uint64, revision int64) []byte {
	if !s.IsEnabled {
		return nil
	}
	proof := binary.BigEndian.AppendUint64(nil, uint64(revision))
	content := binary.BigEndian.AppendUint64([]byte{revisionProofFormat}, clusterID)
	return append(proof, s.computeSignature(append(content, proof...))...)[:revisionProofBytes]
}

// GetProvenRevision returns the revision of proof, or 0 unless that is a result of SignRevision with the current key.
func (s *State) GetProvenRevision(clusterID uint64, proof []byte) int64 {
	if len(proof) != revisionProofBytes {
		return 0
	}
	revision := int64(binary.BigEndian.Uint64(proof))
	if !hmac.Equal(proof, s.SignRevision(clusterID, revision)) {
		return 0
	}
	return revision
}
