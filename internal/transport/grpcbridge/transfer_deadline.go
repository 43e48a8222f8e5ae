package grpcbridge

import "time"

// An HTTP client must send a large request, and read a large response, at a minimum rate.
const (
	BaseTransferTimeout       = 30 * time.Second
	minTransferBytesPerSecond = 1 << 20
)

// ComputeTransferDeadline returns the deadline of a transfer of byteCount bytes that starts now.
func ComputeTransferDeadline(byteCount int) time.Time {
	return time.Now().Add(BaseTransferTimeout + time.Duration(byteCount/minTransferBytesPerSecond)*time.Second) //nolint:forbidigo // The deadline has a monotonic reading.
}
