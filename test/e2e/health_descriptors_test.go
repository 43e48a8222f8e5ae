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
	openConnection := func() net.Conn {
		conn := testutil.RequireResult(net.Dial("tcp", address))(t)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	for range descriptorLimit {
		openConnection()
	}
	// The server closes a further one at once, or accepts it only after the others have timed out.
	// A few can take descriptors that the process has closed meanwhile, and keep them.
	byteCount := 1
	for attemptCount := 0; byteCount > 0 && attemptCount < 16; attemptCount++ {
		last := openConnection()
		_, _ = last.Write([]byte("GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		byteCount, _ = last.Read(make([]byte, 1))
	}
	openCount := testutil.RequireResult(testutil.RequireResult(procfs.NewProc(replica.GetPID()))(t).FileDescriptorsLen())(t)
	if byteCount > 0 || openCount > maxOpenCount {
		t.Errorf("the last connection got %d bytes, and %d descriptors are open, expected 0 and at most %d", byteCount, openCount, maxOpenCount)
	}
}
