package e2e

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/state/session"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
	"quorate/internal/wire/writesessionpb"
	"quorate/test/cluster"
)

const bobPassword = "bob-password"

// startClusterWithUsers adds bob, who may write "other/", to the users of enableAuth.
func startClusterWithUsers(t *testing.T) (c *cluster.Cluster, alice, bob *clientv3.Client) {
	// With two cores, the replica has one slot for bcrypt.
	c = cluster.Start(t, cluster.Options{ReplicaCount: 1, Environment: []string{"GOMAXPROCS=2"}})
	for _, command := range []string{
		"user add bob:" + bobPassword, "role add other", "role grant-permission other readwrite other/ --prefix",
		"user grant-role bob other",
	} {
		testutil.RequireResult(c.Replicas[0].RunEtcdctl(strings.Fields(command)...))(t)
	}
	enableAuth(t, c)
	config := c.BuildClientConfig()
	return c, newUserClient(t, config, "alice", alicePassword), newUserClient(t, config, "bob", bobPassword)
}

// A client without a session sends its writes without numbers, so a failover leaves their outcomes unknown.
func TestOneUserCannotTakeAllWriteSessionsOfClients(t *testing.T) {
	t.Parallel()
	_, alice, bob := startClusterWithUsers(t)
	openSession := func(user *clientv3.Client) (sessionID uint64, err error) {
		request := &writesessionpb.OpenWriteSessionRequest{Secret: 7}
		response, err := writesessionpb.NewWriteSessionsClient(user.ActiveConnection()).Open(t.Context(), request)
		return response.GetSessionId(), err
	}
	var calls errgroup.Group
	calls.SetLimit(64)
	for range session.MaxClientSessions {
		calls.Go(func() error { return getError(openSession(bob)) })
	}
	testutil.RequireNoError(t, calls.Wait())
	if testutil.RequireResult(openSession(alice))(t) == 0 {
		t.Error("the first write session of alice was refused, because bob has all")
	}
}

// registerProxySessions registers as many sessions as the user of token may have.
func registerProxySessions(t *testing.T, c *cluster.Cluster, token string, firstIndex uint64) {
	const registrationsPerMessage = 256
	stream := cluster.OpenExchange(t, c.NewClient().ActiveConnection())
	// The first message defines the caller.
	message := append(protowire.AppendString([]byte{0, 0}, token), 0, 0, 0, 0)
	for index := range uint64(session.MaxSessionsPerUser) {
		registration := wire.Registration{Secret: index + 1}
		binary.LittleEndian.PutUint64(registration.SocketName[:], firstIndex+index)
		message = protowire.AppendBytes(append(message, byte(batchrpc.KindRegister), 0), registration.Encode())
		if (index+1)%registrationsPerMessage == 0 {
			testutil.RequireNoError(t, stream.SendMsg(&message))
			testutil.RequireNoError(t, stream.RecvMsg(new([]byte)))
			message = nil
		}
	}
}

func TestTwoUsersCannotTakeAllWriteSessionsOfProxies(t *testing.T) {
	t.Parallel()
	c, alice, _ := startClusterWithUsers(t)
	registerProxySessions(t, c, fetchToken(t, c, "alice", alicePassword), 0)
	registerProxySessions(t, c, fetchToken(t, c, "bob", bobPassword), session.MaxSessionsPerUser)
	// The log orders this write after the registrations.
	testutil.RequireResult(alice.Put(t.Context(), "jobs/filled", ""))(t)
	root := newUserClient(t, c.BuildClientConfig(c.StartProxy().ClientAddress), "root", rootPassword)
	if _, err := root.Put(newTestContext(t), "key", ""); err != nil {
		t.Errorf("the put of root through a new proxy returned %v, expected nil", err)
	}
}

func TestKnownIssueClaimWithoutCredentialsDegradesHealth(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, alice, _ := startClusterWithUsers(t)
	clusterID := testutil.RequireResult(alice.Get(t.Context(), "jobs/"))(t).Header.ClusterId
	arguments := append([]string{"status", "--user", "root:" + rootPassword}, c.BuildClientFlags(c.GetEndpoints()...)...)
	cluster.WaitUntil(t, "the cluster is healthy", func() error { return getError(cluster.RunQuorate(arguments...)) })
	var request emptypb.Empty
	request.ProtoReflect().SetUnknown(wire.HistoryClaim{ClusterID: clusterID, Revision: 1 << 60}.Encode())
	if c.NewClient().ActiveConnection().Invoke(t.Context(), wire.ProbeMethod, &request, &emptypb.Empty{}) == nil {
		t.Fatal("the replica accepted a caller that claims a future revision")
	}
	if _, err := cluster.RunQuorate(arguments...); err != nil {
		t.Errorf("status of an intact cluster returned %v, expected nil", err)
	}
}

// In etcd, a lease without keys needs no permission.
func TestOtherUserCannotEndLeaseWithoutKeys(t *testing.T) {
	t.Parallel()
	_, alice, bob := startClusterWithUsers(t)
	for name, useLease := range map[string]func(clientv3.LeaseID) error{
		"revocation": func(id clientv3.LeaseID) error { return getError(bob.Revoke(t.Context(), id)) },
		"put": func(id clientv3.LeaseID) error {
			return getError(bob.Put(t.Context(), "other/key", "", clientv3.WithLease(id)))
		},
	} {
		leaseID := testutil.RequireResult(alice.Grant(t.Context(), 600))(t).ID
		otherErr := useLease(leaseID)
		if _, err := alice.KeepAliveOnce(newTestContext(t), leaseID); err != nil {
			t.Errorf("the %s of bob returned %v, and then the renewal of alice %v, expected nil", name, otherErr, err)
		}
	}
}

// occupyBcryptSlot starts a login that takes hours, and returns once other new passwords wait behind it.
func occupyBcryptSlot(t *testing.T, c *cluster.Cluster, root *clientv3.Client) {
	passwordHash := testutil.RequireResult(bcrypt.GenerateFromPassword([]byte("unused"), bcrypt.MinCost))(t)
	passwordHash = bytes.Replace(passwordHash, []byte("$04$"), []byte("$30$"), 1)
	testutil.RequireResult(root.UserAdd(t.Context(), "slow", "unused"))(t)
	request := &pb.AuthUserChangePasswordRequest{Name: "slow", HashedPassword: base64.StdEncoding.EncodeToString(passwordHash)}
	testutil.RequireResult(pb.NewAuthClient(root.ActiveConnection()).UserChangePassword(t.Context(), request))(t)
	anonymous := c.NewClient()
	go func() { _, _ = anonymous.Authenticate(t.Context(), "slow", "unused") }()
	cluster.WaitUntil(t, "the slot for bcrypt is occupied", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := anonymous.Authenticate(ctx, "root", time.Now().String()); ctx.Err() == nil {
			return errors.Join(errors.New("a login ended before its deadline"), err)
		}
		return nil
	})
}

// The restart empties the cache of passwords. The token of bob, which has come with no wrong password, is the control.
func TestWrongPasswordWithTokenDoesNotMakeUserWaitForBcrypt(t *testing.T) {
	t.Parallel()
	c, alice, bob := startClusterWithUsers(t)
	root := newUserClient(t, c.BuildClientConfig(), "root", rootPassword)
	mistaken := newUserClient(t, c.BuildClientConfig(), "alice", alicePassword)
	leaseID := testutil.RequireResult(root.Grant(t.Context(), 600))(t).ID
	c.Replicas[0].Kill()
	c.StartAll()
	if _, err := mistaken.Authenticate(t.Context(), "alice", "wrong"); err == nil {
		t.Fatal("a login with a wrong password succeeded")
	}
	occupyBcryptSlot(t, c, root)
	for _, user := range []*clientv3.Client{bob, alice} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		if _, err := user.KeepAliveOnce(ctx, leaseID); err != nil {
			t.Errorf("the renewal of %s returned %v, expected it not to wait for bcrypt", user.Username, err)
		}
		cancel()
	}
}
