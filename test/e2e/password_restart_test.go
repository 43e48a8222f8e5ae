package e2e

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"quorate/test/cluster"
)

// etcd's Go client logs in before it opens its keepalive stream again. That login must not wait for bcrypt.
func TestPasswordClientRenewsAfterRestartWithoutBcrypt(t *testing.T) {
	t.Parallel()
	// With two cores, the replica has one slot for bcrypt.
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Environment: []string{"GOMAXPROCS=2"}})
	enableAuth(t, c)
	root := newUserClient(t, c.BuildClientConfig(), "root", rootPassword)
	passwordHash, err := bcrypt.GenerateFromPassword([]byte("unused"), bcrypt.MinCost)
	if err == nil {
		_, err = root.UserAdd(t.Context(), "slow", "unused")
	}
	if err == nil {
		// A comparison with this hash takes hours.
		passwordHash = bytes.Replace(passwordHash, []byte("$04$"), []byte("$30$"), 1)
		_, err = pb.NewAuthClient(root.ActiveConnection()).UserChangePassword(t.Context(),
			&pb.AuthUserChangePasswordRequest{Name: "slow", HashedPassword: base64.StdEncoding.EncodeToString(passwordHash)})
	}
	if err != nil {
		t.Fatal(err)
	}
	lease, err := root.Grant(t.Context(), 600)
	if err != nil {
		t.Fatal(err)
	}
	direct := newUserClient(t, c.BuildClientConfig(), "alice", alicePassword)
	proxied := newUserClient(t, c.BuildClientConfig(c.StartProxy().ClientAddress), "alice", alicePassword)
	if _, err := direct.Authenticate(t.Context(), "alice", "wrong"); !errors.Is(err, rpctypes.ErrAuthFailed) {
		t.Fatalf("a login with a valid token and a wrong password returned %v, expected %v", err, rpctypes.ErrAuthFailed)
	}

	c.Replicas[0].Kill()
	c.StartAll()
	anonymous := c.NewClient()
	go func() { _, _ = anonymous.Authenticate(t.Context(), "slow", "unused") }()
	cluster.WaitUntil(t, "the slot for bcrypt is occupied", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		// Each new password needs bcrypt.
		if _, err := anonymous.Authenticate(ctx, "root", time.Now().String()); ctx.Err() == nil {
			return errors.Join(errors.New("a login ended before its deadline"), err)
		}
		return nil
	})

	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	if _, err := direct.KeepAliveOnce(ctx, lease.ID); err != nil {
		t.Errorf("the renewal of the direct client failed: %v", err)
	}
	if _, err := proxied.KeepAliveOnce(ctx, lease.ID); err != nil {
		t.Errorf("the renewal through the proxy failed: %v", err)
	}
}
