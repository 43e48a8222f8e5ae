package clients

import (
	"fmt"
	"net"
	"os"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The other addresses of the name accept connections but serve nothing, as a replica that is cut off from its peers does.
func TestCommandReachesEveryAddressOfHostName(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a mount namespace with its own /etc/hosts needs root")
	}
	host, port, err := net.SplitHostPort(cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()[0])
	testutil.RequireNoError(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return status.Error(codes.Unavailable, "etcdserver: no leader") }))
	t.Cleanup(server.Stop)
	subnet, hostsPath, hosts := cluster.ReserveSubnet(t), t.TempDir()+"/hosts", ""
	for _, isolatedHost := range []string{subnet + ".1", subnet + ".2"} {
		listener := testutil.RequireResult(net.Listen("tcp", net.JoinHostPort(isolatedHost, port)))(t)
		go func() { _ = server.Serve(listener) }()
		hosts += fmt.Sprintln(isolatedHost, "replicas.test")
	}
	testutil.RequireNoError(t, os.WriteFile(hostsPath, fmt.Appendln([]byte(hosts), host, "replicas.test"), 0o600))
	prefix := []string{"unshare", "--mount", "sh", "-c", `mount --bind "$0" /etc/hosts && exec "$@"`, hostsPath}
	if output, err := cluster.BuildCommand(t.Context(), prefix, "put", "key", "value", "--endpoints", "replicas.test:"+port, "--timeout", "20s").CombinedOutput(); err != nil {
		t.Fatalf("put gave %q and error %v", output, err)
	}
}
