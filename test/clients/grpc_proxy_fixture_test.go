package clients

import (
	"fmt"
	"testing"

	"quorate/test/cluster"
)

func startGRPCProxy(t *testing.T, upstream string, flags ...string) string {
	address := fmt.Sprintf("%s.1:%d", cluster.ReserveSubnet(t), cluster.ClientPort)
	arguments := append([]string{cluster.BuildTool(t, "etcd"), "grpc-proxy", "start", "--endpoints", upstream, "--listen-addr", address, "--data-dir", t.TempDir()}, flags...)
	cluster.StartProgram(t, "grpc-proxy", arguments...).WaitForLog("listening for gRPC proxy client requests")
	return address
}
