package proxy

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/test/cluster"
)

// The callers together overflow the table of the upstream's stream, so that each request would carry its token again.
func TestLargeCallersOfBatchStayWithinProxyMemory(t *testing.T) {
	t.Parallel()
	const maxGrowthBytes = 400 << 20
	proxy := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy()
	initialBytes := readPeakMemoryBytes(t, proxy.Process)
	var message []byte
	for handle, letter := range []string{"a", "b"} {
		message = protowire.AppendString(append(message, 0, byte(handle)), strings.Repeat(letter, 1<<20-128))
		message = append(message, 0, 0, 0, 0)
	}
	for index := range 1024 {
		message = protowire.AppendBytes(append(message, byte(batchrpc.KindRenew), byte(index%2)), []byte{8, 1})
	}
	stream := openBatchStream(t, proxy)
	testutil.RequireNoError(t, stream.SendMsg(&message))
	testutil.RequireNoError(t, stream.RecvMsg(new([]byte)))
	requireOtherWorkerSucceeds(t, proxy)
	if growthBytes := readPeakMemoryBytes(t, proxy.Process) - initialBytes; growthBytes > maxGrowthBytes {
		t.Errorf("the proxy's peak memory grew by %d bytes, expected at most %d", growthBytes, maxGrowthBytes)
	}
}
