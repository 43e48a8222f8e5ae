package auth

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// An encoded extension is a length (varint) and
//
//	extended expiry (8 bytes) | Claims.Expiry (8) | credential version (8) | user name
const extensionHeaderBytes = 24

// Extensions holds the expiry of each token that use has extended. The zero value is empty.
// An expired entry is equivalent to none, so the time of its removal may differ between replicas.
type Extensions struct {
	expiryByClaims sync.Map
	// remainingWriteCount is the number of writes until expired entries are removed.
	remainingWriteCount int
}

// GetExpiry returns the log time at which the token with claims expires. Any goroutine may call it.
func (e *Extensions) GetExpiry(claims Claims) time.Duration {
	if expiry, isExtended := e.expiryByClaims.Load(claims); isExtended {
		return expiry.(time.Duration)
	}
	return claims.Expiry
}

// ExtendToken makes the token with claims valid for at least lifetime from logTime.
func (e *Extensions) ExtendToken(claims Claims, logTime, lifetime time.Duration) {
	e.expiryByClaims.Store(claims, max(e.GetExpiry(claims), logTime+lifetime))
	if e.remainingWriteCount--; e.remainingWriteCount > 0 {
		return
	}
	for claims, expiry := range e.expiryByClaims.Range {
		if expiry.(time.Duration) <= logTime {
			e.expiryByClaims.Delete(claims)
		} else {
			e.remainingWriteCount++
		}
	}
}

// Encode returns the snapshot form of the entries that have not expired at logTime.
func (e *Extensions) Encode(logTime time.Duration) []byte {
	var records [][]byte
	for key, value := range e.expiryByClaims.Range {
		if claims, expiry := key.(Claims), value.(time.Duration); expiry > logTime {
			record := binary.BigEndian.AppendUint64(nil, uint64(expiry))
			record = binary.BigEndian.AppendUint64(record, uint64(claims.Expiry))
			record = binary.BigEndian.AppendUint64(record, claims.Identity.CredentialVersion)
			records = append(records, protowire.AppendBytes(nil, append(record, claims.Identity.Name...)))
		}
	}
	slices.SortFunc(records, bytes.Compare)
	return slices.Concat(records...)
}

// Restore adds the result of Encode. A snapshot is newer than the state that it replaces, so it includes every unexpired entry.
func (e *Extensions) Restore(data []byte) error {
	for len(data) > 0 {
		record, size := protowire.ConsumeBytes(data)
		if len(record) < extensionHeaderBytes {
			return fmt.Errorf("a token extension has %d bytes, expected at least %d", len(record), extensionHeaderBytes)
		}
		identity := Identity{Name: string(record[extensionHeaderBytes:]), CredentialVersion: binary.BigEndian.Uint64(record[16:])}
		claims := Claims{Identity: identity, Expiry: time.Duration(binary.BigEndian.Uint64(record[8:]))}
		e.expiryByClaims.Store(claims, time.Duration(binary.BigEndian.Uint64(record)))
		data = data[size:]
	}
	return nil
}

// StartExtension returns false if the token with claims is being extended. Otherwise the caller must call FinishExtension.
func (v *TokenVerifier) StartExtension(claims Claims) bool {
	_, isPending := v.pendingExtensions.LoadOrStore(claims, struct{}{})
	return !isPending
}

// FinishExtension ends what StartExtension began, whatever the outcome.
func (v *TokenVerifier) FinishExtension(claims Claims) { v.pendingExtensions.Delete(claims) }
