// Package clients tests what applications use against real replicas: the Lock and
// Election services, the HTTP interface, the client commands and the examples.
package clients

import (
	"fmt"
	"slices"
	"testing"

	"quorate/internal/service/lock/layout"
	"quorate/internal/testutil"
	"quorate/test/cluster"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func grantLease(t testing.TB, client *clientv3.Client) int64 {
	t.Helper()
	return int64(testutil.RequireResult(client.Grant(t.Context(), 600))(t).ID)
}

// waitForContenderCount waits until the lock name has expectedCount keys besides wait markers.
func waitForContenderCount(t *testing.T, client *clientv3.Client, name string, expectedCount int64) {
	t.Helper()
	cluster.WaitUntil(t, fmt.Sprintf("%q has %d contenders", name, expectedCount), func() error {
		response, err := client.Get(t.Context(), name+"/", clientv3.WithPrefix())
		if err != nil {
			return err
		}
		if contenders := slices.DeleteFunc(response.Kvs, layout.IsWaitMarker); int64(len(contenders)) != expectedCount {
			return fmt.Errorf("the contenders are %v", contenders)
		}
		return nil
	})
}

// enableAuth creates root, and the user worker with all permissions under jobs/. Each password is the user's name.
func enableAuth(t *testing.T, client *clientv3.Client) {
	t.Helper()
	ctx := t.Context()
	for _, name := range []string{"root", "worker"} {
		testutil.RequireResult(client.RoleAdd(ctx, name))(t)
		testutil.RequireResult(client.UserAdd(ctx, name, name))(t)
		testutil.RequireResult(client.UserGrantRole(ctx, name, name))(t)
	}
	testutil.RequireResult(client.RoleGrantPermission(ctx, "worker", "jobs/", "jobs0", clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	testutil.RequireResult(client.AuthEnable(ctx))(t)
}

// logInUser returns a client of a user of enableAuth. The default endpoints are all replicas.
func logInUser(t *testing.T, c *cluster.Cluster, user string, endpoints ...string) *clientv3.Client {
	t.Helper()
	config := c.BuildClientConfig(endpoints...)
	config.Username, config.Password = user, user
	client := testutil.RequireResult(clientv3.New(config))(t)
	t.Cleanup(func() { client.Close() })
	return client
}
