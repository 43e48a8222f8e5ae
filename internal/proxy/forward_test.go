package proxy

import "testing"

// The call budget charges a read for the length of its request, and not for the capacity of a pooled buffer.
func TestRecycledReadKeepsNoLargeBuffer(t *testing.T) {
	read := &forwardedRead{forwardedCall: forwardedCall{request: make([]byte, 1<<20)}}
	if read.recycleRead(); cap(read.request) > maxBatchedReadBytes {
		t.Errorf("the recycled read keeps %d bytes, expected at most %d", cap(read.request), maxBatchedReadBytes)
	}
}
