package clients

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestDistantSessionsSurviveRejectedRenewals(t *testing.T) {
	t.Parallel()
	checkRejectedRenewals(t, 100)
}

func TestThousandsOfRejectedRenewalsEndNoOtherSession(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	checkRejectedRenewals(t, 5000)
}

func TestRejectedLeaseIsRenewedOncePermissionReturns(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx := testutil.NewContext(t)
	enableAuth(t, c.NewClient())
	root, proxy := logInUser(t, c, "root"), c.StartProxy()
	config := client.Config{Endpoints: []string{proxy.ClientAddress}, Username: "worker", Password: "worker", TTL: 15 * time.Second}
	store := openLibrary(t, config)
	rejected := testutil.RequireResult(store.NewSession(ctx))(t)
	testutil.RequireResult(root.Put(ctx, "denied", "", clientv3.WithLease(rejected.GetLease())))(t)
	// The renewal of permitted follows that of rejected on one stream.
	permitted := testutil.RequireResult(store.NewSession(ctx))(t)
	waitForRenewal(t, permitted)
	if rejected.GetRemainingTTL() > config.TTL*4/5 {
		t.Fatalf("the remaining TTL is %v, expected a rejected renewal", rejected.GetRemainingTTL())
	}
	testutil.RequireResult(root.Delete(ctx, "denied"))(t)
	waitForRenewal(t, rejected)
}

// checkRejectedRenewals revokes the permission of deniedCount sessions. As many others must survive.
func checkRejectedRenewals(t *testing.T, deniedCount int) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableWorkerAuth(t, c, "--prefix denied/")
	backends := newBackends(c)
	store := openLibrary(t, client.Config{
		Endpoints: []string{cluster.StartBalancer(t, backends...)}, Username: "worker", Password: "worker", TTL: 15 * time.Second,
	})
	denied, permitted := make([]*client.Session, deniedCount), make([]*client.Session, deniedCount)
	var openers errgroup.Group
	openers.SetLimit(16)
	for index := range denied {
		openers.Go(func() (err error) {
			if permitted[index], err = store.NewSession(t.Context()); err != nil {
				return err
			}
			if denied[index], err = store.NewSession(t.Context()); err == nil {
				_, err = store.Put(t.Context(), fmt.Sprint("denied/", index), "", clientv3.WithLease(denied[index].GetLease()))
			}
			return err
		})
	}
	testutil.RequireNoError(t, openers.Wait())
	backends[0].ResponseDelay.Store(int64(200 * time.Millisecond))
	testutil.RequireResult(c.Replicas[0].RunEtcdctl("--user", "root:root", "role", "revoke-permission", "worker", "--prefix", "denied/"))(t)
	cluster.WaitUntil(t, "the denied sessions have ended", func() error {
		for index, session := range denied {
			if session.Context().Err() == nil {
				return fmt.Errorf("session %d is valid", index)
			}
		}
		return nil
	})
	time.Sleep(permitted[0].GetTTL() / 5)
	for index, session := range permitted {
		if session.Context().Err() != nil {
			t.Fatalf("permitted session %d has ended: %v", index, context.Cause(session.Context()))
		}
	}
	backends[0].ResponseDelay.Store(0)
}
