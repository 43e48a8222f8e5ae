package proxy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// revocationDelay exceeds the time after which every process that serves must know of a revocation.
const revocationDelay = 2200 * time.Millisecond

// startClusterWithFollower has TLS, the users root and host1 with the root role, and auth disabled. Its root client uses the leader.
func startClusterWithFollower(t *testing.T, flags ...string) (securedCluster, *cluster.Replica) {
	c := cluster.Start(t, cluster.Options{UseTLS: true, Flags: flags})
	leader := c.WaitForLeader()
	secured := securedCluster{c, t, leader.NewClient()}
	testutil.RequireResult(c.Certificates.IssueClient("host1"))(t)
	for _, user := range []string{"root", "host1"} {
		testutil.RequireResult(secured.root.UserAdd(newContext(t), user, "password"))(t)
		testutil.RequireResult(secured.root.UserGrantRole(newContext(t), user, "root"))(t)
	}
	return secured, c.ListReplicasExcept(leader)[0]
}

func (c securedCluster) revokeHost(upstreams ...*cluster.Replica) {
	var endpoints []string
	for _, replica := range upstreams {
		endpoints = append(endpoints, replica.ClientAddress)
	}
	arguments := []string{"revoke", "certificate", c.Certificates.Directory + "/host1-client.crt"}
	testutil.RequireResult(cluster.RunQuorate(append(arguments, c.BuildClientFlags(endpoints...)...)...))(c.t)
}

// writeBacklog delays the catch-up of a paused follower, so that it reads its clients' requests first.
func (c securedCluster) writeBacklog() {
	for range 16 {
		testutil.RequireResult(c.root.Put(newContext(c.t), "backlog", strings.Repeat("v", 1<<20)))(c.t)
	}
}

// callDuringPause starts calls, resumes the paused process once they have had time to reach its socket, and returns their results.
func callDuringPause(paused *cluster.Process, calls map[string]func() error) map[string]error {
	var mutex sync.Mutex
	var waitGroup sync.WaitGroup
	results := map[string]error{}
	for name, call := range calls {
		waitGroup.Go(func() {
			err := call()
			mutex.Lock()
			defer mutex.Unlock()
			results[name] = err
		})
	}
	time.Sleep(200 * time.Millisecond)
	paused.Resume()
	waitGroup.Wait()
	return results
}

// buildBatchedPut returns a put of hostPut as a proxy sends it, on a stream that is open. The put has no error if it is answered.
func buildBatchedPut(t *testing.T, conn *grpc.ClientConn, token string) func() error {
	const secret = 7
	stream := cluster.OpenExchange(t, conn)
	caller := append(protowire.AppendString([]byte{0, 0}, token), 0, 0, 0, 0)
	register := protowire.AppendBytes([]byte{byte(batchrpc.KindRegister), 0}, (&wire.Registration{Secret: secret}).Encode())
	testutil.RequireNoError(t, stream.SendMsg(new(slices.Concat(caller, register))))
	var registration []byte
	testutil.RequireNoError(t, stream.RecvMsg(&registration))
	number := wire.WriteNumber{SessionID: uint64(registration[len(registration)-1]), Secret: secret}
	header := wire.AppendWriteNumber([]byte{byte(batchrpc.KindPut), 0}, number)
	put := protowire.AppendBytes(header, testutil.RequireResult(proto.Marshal(hostPut))(t))
	return func() error {
		return errors.Join(stream.SendMsg(&put), stream.RecvMsg(new([]byte)))
	}
}

func (c securedCluster) requireHostPutCount(expected int64) {
	c.t.Helper()
	// A later write follows every put that was proposed.
	testutil.RequireResult(c.root.Put(newContext(c.t), "marker", ""))(c.t)
	if stored := testutil.RequireResult(c.root.Get(newContext(c.t), string(hostPut.Key)))(c.t).Kvs[0]; stored.Version != expected {
		c.t.Errorf("%d puts were executed, expected %d", stored.Version, expected)
	}
}

func TestLaggingFollowerRefusesRevokedCertificate(t *testing.T) {
	t.Parallel()
	for _, isAuthEnabled := range []bool{false, true} {
		t.Run(fmt.Sprint("auth=", isAuthEnabled), func(t *testing.T) {
			t.Parallel()
			c, follower := startClusterWithFollower(t)
			ctx, token := newContext(t), ""
			if isAuthEnabled {
				testutil.RequireResult(c.root.AuthEnable(ctx))(t)
				token = testutil.RequireResult(c.root.Authenticate(ctx, "host1", "password"))(t).Token
			}
			conn, leaseID := c.dialAsHost(follower.ClientAddress), testutil.RequireResult(c.root.Grant(ctx, 600))(t).ID
			kv, tokenCtx := pb.NewKVClient(conn), metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
			renewals := testutil.RequireResult(pb.NewLeaseClient(conn).LeaseKeepAlive(tokenCtx))(t)
			calls := map[string]func() error{
				"put":            buildPut(t, conn),
				"put with token": func() error { _, err := kv.Put(tokenCtx, hostPut); return err },
				"read":           func() error { _, err := kv.Range(tokenCtx, &pb.RangeRequest{Key: hostPut.Key}); return err },
				"renewal": func() error {
					return errors.Join(renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(leaseID)}), renewals.RecvMsg(&pb.LeaseKeepAliveResponse{}))
				},
				"batched put": buildBatchedPut(t, conn, token),
			}
			for _, call := range calls {
				testutil.RequireNoError(t, call())
			}
			c.requireHostPutCount(3)

			follower.Pause()
			c.writeBacklog()
			c.revokeHost(c.ListReplicasExcept(follower)...)
			time.Sleep(revocationDelay)
			for name, err := range callDuringPause(follower.Process, calls) {
				if err == nil && name != "batched put" {
					t.Errorf("%s of a revoked certificate succeeded", name)
				}
			}
			c.requireHostPutCount(3)
		})
	}
}

func TestLaggingFollowerNeitherAcceptsNorExtendsExpiredToken(t *testing.T) {
	t.Parallel()
	const tokenTTL = 4 * time.Second
	c, follower := startClusterWithFollower(t, "--auth-token-ttl", tokenTTL.String())
	ctx, conn := newContext(t), c.dialAsHost(follower.ClientAddress)
	testutil.RequireResult(c.root.AuthEnable(ctx))(t)
	testutil.RequireNoError(t, buildPut(t, conn)())
	token := testutil.RequireResult(c.root.Authenticate(ctx, "host1", "password"))(t).Token
	kv, tokenCtx := pb.NewKVClient(conn), metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	batchedPut := buildBatchedPut(t, conn, token)
	// The lease is granted after the token, so the token has expired when the lease has. The follower stops in the token's second half.
	leaseID := testutil.RequireResult(c.root.Grant(ctx, int64(tokenTTL.Seconds())))(t).ID
	time.Sleep(tokenTTL * 2 / 3)
	follower.Pause()
	c.writeBacklog()
	waitForError(t, "lease has expired", func() error {
		response, err := c.root.TimeToLive(ctx, leaseID)
		if err == nil && response.TTL == -1 {
			return errors.New("lease has expired")
		}
		return err
	})
	time.Sleep(revocationDelay)

	results := callDuringPause(follower.Process, map[string]func() error{
		"put":         func() error { _, err := kv.Put(tokenCtx, hostPut); return err },
		"batched put": batchedPut,
		"serializable read": func() error {
			_, err := kv.Range(tokenCtx, &pb.RangeRequest{Key: hostPut.Key, Serializable: true})
			return err
		},
	})
	if results["put"] == nil {
		t.Error("a put with an expired token succeeded")
	}
	// This put follows an extension that the follower has proposed.
	testutil.RequireNoError(t, buildPut(t, conn)())
	c.requireHostPutCount(2)
	if _, err := pb.NewKVClient(c.root.ActiveConnection()).Put(tokenCtx, hostPut); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("a put with the expired token at the leader returned %v", err)
	}
}

func TestFollowerThatMissedAuthEnableAcceptsCertificate(t *testing.T) {
	t.Parallel()
	c, follower := startClusterWithFollower(t)
	put := buildPut(t, c.dialAsHost(follower.ClientAddress))
	testutil.RequireNoError(t, put())
	follower.Pause()
	c.writeBacklog()
	testutil.RequireResult(c.root.AuthEnable(newContext(t)))(t)
	testutil.RequireNoError(t, callDuringPause(follower.Process, map[string]func() error{"put": put})["put"])
}

func TestRestartedProxyRefusesRevokedCertificate(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	secured, rack := securedCluster{c, t, c.NewClient()}, c.StartProxy()
	testutil.RequireResult(c.Certificates.IssueClient("host1"))(t)
	testutil.RequireNoError(t, buildPut(t, secured.dialAsHost(rack.ClientAddress))())
	secured.revokeHost(c.Replicas...)
	rack.Kill()
	c.Replicas[0].Pause()
	rack.Start()
	ctx, cancel := context.WithCancel(newContext(t))
	var attempts sync.WaitGroup
	attempts.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			conn := secured.dialAsHost(rack.ClientAddress)
			_, _ = pb.NewKVClient(conn).Put(ctx, hostPut)
			conn.Close()
		}
	})
	time.Sleep(time.Second)
	c.Replicas[0].Resume()
	rack.WaitUntilReady()
	testutil.RequireResult(rack.NewClient().Put(ctx, "other", ""))(t)
	cancel()
	attempts.Wait()
	secured.requireHostPutCount(1)
}

func TestIdleStreamsKeepNoRevocationFromProxies(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	secured, rack := securedCluster{c, t, c.NewClient()}, c.StartProxy()
	downstream := c.StartProxyTo([]string{rack.ClientAddress})
	testutil.RequireResult(c.Certificates.IssueClient("host1"))(t)
	// Each connection takes what it can of the rack proxy's slots for relayed streams, with a certificate that stays valid.
	for range 48 {
		client := rack.NewClient()
		for range 256 {
			testutil.RequireResult(client.ActiveConnection().NewStream(newContext(t), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, pb.KV_RangeStream_FullMethodName))(t)
		}
		testutil.RequireResult(client.Get(newContext(t), "other"))(t)
	}
	secured.revokeHost(c.Replicas...)
	for _, proxy := range []*cluster.Endpoint{rack, downstream} {
		waitForError(t, "was revoked", buildPut(t, secured.dialAsHost(proxy.ClientAddress)))
	}
}
