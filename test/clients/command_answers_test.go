package clients

import (
	"path/filepath"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestIntegerFlagsAreDecimal(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, step := range [][2]string{{"0100", "100"}, {"08", "108"}, {"-010", "98"}, {"00", "98"}} {
		expectExit(t, startCommand(t, c, "add", "counter", "--by", step[0]), 0, step[1])
	}
}

func TestStatusThroughSocketDoesNotCallHealthyClusterUnavailable(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	socket := "unix:" + filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	flags := c.BuildClientFlags(c.GetEndpoints()...)
	proxy := cluster.NewProcess(t, "host", append([]string{"proxy", "--listen", socket}, flags...)...)
	proxy.Start()
	proxy.WaitForLog("serving clients")
	for command, pattern := range map[string]string{"status": "no verdict: the cluster has a quorum", "top": "no member answers"} {
		process := cluster.NewProcess(t, command, command, "--endpoints", socket)
		process.Start()
		expectExit(t, process, 1, "quorate: "+pattern+".*--cacert.*")
	}
}
