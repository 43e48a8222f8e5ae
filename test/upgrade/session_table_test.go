package upgrade

import (
	"encoding/binary"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/state/session"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// fillSessionTable registers as many sessions as the anonymous user may have.
func fillSessionTable(t *testing.T, client *clientv3.Client) {
	const registrationsPerMessage = 256
	stream := cluster.OpenExchange(t, client.ActiveConnection())
	// The first message defines a caller without credentials.
	message := make([]byte, 7)
	for index := range uint64(session.MaxSessionsPerUser) {
		registration := wire.Registration{Secret: index + 1}
		binary.LittleEndian.PutUint64(registration.SocketName[:], index)
		message = protowire.AppendBytes(append(message, byte(batchrpc.KindRegister), 0), registration.Encode())
		if (index+1)%registrationsPerMessage == 0 {
			var response []byte
			testutil.RequireNoError(t, stream.SendMsg(&message))
			testutil.RequireNoError(t, stream.RecvMsg(&response))
			message = nil
		}
	}
	// The log orders this write after the registrations.
	testutil.RequireResult(client.Put(testutil.NewContext(t), "filled", ""))(t)
}

func TestFullSessionTableRefusesOnlyWritesOfNewProxies(t *testing.T) {
	t.Parallel()
	prefixes := map[string][]string{"0.4": previousRelease.getCommandPrefix(t), "0.5": nil}
	c := &loadedCluster{t: t, Cluster: cluster.Start(t, cluster.Options{ReplicaCount: 1})}
	ctx := testutil.NewContext(t)
	registeredClient := c.StartProxy().NewClient()
	leaseID := testutil.RequireResult(registeredClient.Grant(ctx, 600))(t).ID
	fillSessionTable(t, c.NewClient())
	for rackRelease, rackPrefix := range prefixes {
		for hostRelease, hostPrefix := range prefixes {
			rack, host := c.startProxyPair(rackPrefix, hostPrefix)
			for _, proxy := range []*cluster.Endpoint{rack, host} {
				client := proxy.NewClient()
				// A proxy of release 0.4 sends its second write without another registration.
				for range 2 {
					_, err := client.Put(ctx, "refused", "")
					if status.Code(err) != codes.ResourceExhausted {
						t.Fatalf("the put at %s (rack %s, host %s) returned %v, expected ResourceExhausted",
							proxy.Name, rackRelease, hostRelease, err)
					}
				}
				testutil.RequireResult(client.KeepAliveOnce(ctx, leaseID))(t)
				if testutil.RequireResult(client.Get(ctx, "refused"))(t).Count != 0 {
					t.Fatalf("%s (rack %s, host %s) has executed a refused put", proxy.Name, rackRelease, hostRelease)
				}
			}
		}
	}
	testutil.RequireResult(registeredClient.Put(ctx, "accepted", ""))(t)
}
