package batchrpc

import (
	"slices"

	"quorate/internal/transport/rpc"
)

// FetchRevocationsMethod takes the Hash that the caller has. It needs no user, because a rack proxy has none.
const FetchRevocationsMethod rpc.JSONMethod[uint64, RevocationList] = "/quorate.v1.Proxy/FetchRevocations"

// RevocationList holds the revoked keys of a cluster.
type RevocationList struct {
	Hash uint64 `json:"hash"`
	// Fingerprints is sorted. It is omitted if Hash is the caller's.
	Fingerprints []string `json:"fingerprints,omitempty"`
}

// IsRevoked reports whether the list has fingerprint.
func (l *RevocationList) IsRevoked(fingerprint string) bool {
	_, isFound := slices.BinarySearch(l.Fingerprints, fingerprint)
	return isFound
}
