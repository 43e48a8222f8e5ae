package e2e

import (
	"net"
	"testing"

	"github.com/prometheus/procfs"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestHealthPortLeavesDescriptorsForFiles(t *testing.T) {
	t.Parallel()
	// Of 256 descriptors, 64 are reserved, of which the health port may take 8.
	const descriptorLimit, maxOpenCount = 256, 210
	c := cluster.New(t, cluster.Options{
		ReplicaCount: 1, Environment: []string{"GOMAXPROCS=4"},
		GetCommandPrefix: func(int) []string { return []string{"prlimit", "--nofile=256"} },
	})
	replica := c.Replicas[0]
	address := replica.Host + ":12381"
	replica.Arguments = append(replica.Arguments, "--listen-health", address)
	c.StartAll()
	var last net.Conn
	for range descriptorLimit {
		last = testutil.RequireResult(net.Dial("tcp", address))(t)
		defer last.Close()
	}
	// The server closes it at once, or accepts it only after the others have timed out.
	_, _ = last.Write([]byte("GET /livez HTTP/1.0\r\n\r\n"))
	byteCount, _ := last.Read(make([]byte, 1))
	openCount := testutil.RequireResult(testutil.RequireResult(procfs.NewProc(replica.GetPID()))(t).FileDescriptorsLen())(t)
	if byteCount > 0 || openCount > maxOpenCount {
		t.Errorf("the last connection got %d bytes, and %d descriptors are open, expected 0 and at most %d", byteCount, openCount, maxOpenCount)
	}
}
