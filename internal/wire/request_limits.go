package wire

import (
	"cmp"
	"fmt"
)

const (
	// MaxRaisedTxnOperations is the number of puts that fit in the cost limit of a write.
	// It determines how entries of cluster version 5 apply.
	MaxRaisedTxnOperations = 8192
	// MaxRaisedRequestBytes keeps a request with its batch, and a value with its response, within the 4 MiB that gRPC
	// programs accept by default.
	MaxRaisedRequestBytes = 3 << 20
)

// RequestLimits are the limits with which a process admits requests. They never affect how an entry applies.
// A zero field selects its default.
type RequestLimits struct {
	// TxnOperationCount is from MaxTxnOperations to MaxRaisedTxnOperations.
	TxnOperationCount int
	// RequestBytes is from MaxRequestBytes to MaxRaisedRequestBytes.
	RequestBytes int64
}

// GetTxnOperationCount returns the argument of TxnRequest.DecodeWithLimit.
func (l RequestLimits) GetTxnOperationCount() int {
	return cmp.Or(l.TxnOperationCount, MaxTxnOperations)
}

// GetRequestBytes returns the limit on a write.
func (l RequestLimits) GetRequestBytes() int { return int(cmp.Or(l.RequestBytes, MaxRequestBytes)) }

// ValidateFlags returns an error that names the flag whose value is out of range.
func (l RequestLimits) ValidateFlags() error {
	switch {
	case l.GetTxnOperationCount() < MaxTxnOperations || l.TxnOperationCount > MaxRaisedTxnOperations:
		return fmt.Errorf("--max-txn-ops is %d, expected %d to %d",
			l.TxnOperationCount, MaxTxnOperations, MaxRaisedTxnOperations)
	case l.GetRequestBytes() < MaxRequestBytes || l.RequestBytes > MaxRaisedRequestBytes:
		return fmt.Errorf("--max-request-bytes is %d, expected %d to %d",
			l.RequestBytes, MaxRequestBytes, MaxRaisedRequestBytes)
	}
	return nil
}
