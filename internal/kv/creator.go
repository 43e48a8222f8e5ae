package kv

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// CreatorID identifies the Lock or Campaign call that created one version of a contender. 0 is none.
// It needs cluster version 4, and is part of the store's records and of the protocol:
//
//	the low bits of the ID of the member that serves the call (30 bits) | a random number (32 bits)
//
// or, in a proxy, the result of DeriveCreatorID.
type CreatorID uint64

// MaxCreatorID has all bits of a CreatorID set.
const MaxCreatorID CreatorID = 1<<62 - 1

// ReceiptOnlyCreatorID marks a version that a proxy of release 0.3 or earlier has written. Such a proxy has a receipt, but no secret.
const ReceiptOnlyCreatorID CreatorID = 1

// RewrittenCreatorID marks a version that a plain put has written over one with a CreatorID. A call may still wait on that key.
const RewrittenCreatorID CreatorID = 2

// ClientCreatorID marks a contender that etcd's concurrency package has created or taken, in this and all later versions.
// That client may hold the lock without another write, and deletes the key itself, so no failed call withdraws it.
const ClientCreatorID CreatorID = 3

// RecordedCreatorID marks a version that a call has written from cluster version 5, where apply records the calls of each key.
// From version 6 it also marks the key of a work queue's item.
const RecordedCreatorID CreatorID = 4

const callNumberBits = 32

// NewCreatorID returns the ID of a call on memberID. callNumber must exceed RecordedCreatorID.
func NewCreatorID(memberID uint64, callNumber uint32) CreatorID {
	return CreatorID(memberID<<callNumberBits|uint64(callNumber)) & MaxCreatorID
}

// DeriveCreatorID returns the ID of a call that can prove, by revealing secret, that it wrote key.
func DeriveCreatorID(key, secret []byte) CreatorID {
	signer := hmac.New(sha256.New, secret)
	signer.Write(key)
	return max(CreatorID(binary.LittleEndian.Uint64(signer.Sum(nil)))&MaxCreatorID, ClientCreatorID+1)
}

// GetSuccessor returns the ID of the version that replaces one with id, by a put with putID.
func (id CreatorID) GetSuccessor(putID CreatorID) CreatorID {
	switch {
	case id == ClientCreatorID:
		return id
	case id != 0 && putID == 0:
		return RewrittenCreatorID
	}
	return putID
}

// HasMemberBits reports whether id can be that of a call on a member.
func (id CreatorID) HasMemberBits() bool { return id>>callNumberBits != 0 }

// IsServedBy reports whether the call runs on memberID. It also holds for one in 2^30 results of DeriveCreatorID.
func (id CreatorID) IsServedBy(memberID uint64) bool {
	return id.HasMemberBits() && id == NewCreatorID(memberID, uint32(id))
}
