package wire

// Unary methods of a replica that etcd lacks. A proxy forwards them with the caller's credentials.
const (
	// RenewTokenMethod takes an empty request and counts as a use of the call's auth token. It returns
	// a google.protobuf.Duration: the token's remaining lifetime, or zero if the call depends on no token.
	RenewTokenMethod = "/quorate.v1.Auth/RenewToken"
	// ListLeasedKeysMethod takes a RangeRequest with key, range_end and limit.
	// It returns a RangeResponse with only those keys that have a lease.
	ListLeasedKeysMethod = "/quorate.v1.Locks/ListLeasedKeys"
	// BreakLockMethod takes a TxnRequest that deletes a holder's keys, logs it if it succeeds, and returns the TxnResponse.
	BreakLockMethod = "/quorate.v1.Locks/Break"
)
