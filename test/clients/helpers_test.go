// Package clients tests what applications use against real replicas: the Lock and
// Election services, the HTTP interface, the client commands and the examples.
package clients

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// requireResult unwraps the results of a call: requireResult(call())(t).
func requireResult[T any](result T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
}

func grantLease(t testing.TB, client *clientv3.Client) int64 {
	t.Helper()
	return int64(requireResult(client.Grant(t.Context(), 600))(t).ID)
}

// enableAuth creates root, and the user worker with all permissions under jobs/. Each password is the user's name.
func enableAuth(t *testing.T, client *clientv3.Client) {
	t.Helper()
	ctx := t.Context()
	for _, name := range []string{"root", "worker"} {
		requireResult(client.RoleAdd(ctx, name))(t)
		requireResult(client.UserAdd(ctx, name, name))(t)
		requireResult(client.UserGrantRole(ctx, name, name))(t)
	}
	requireResult(client.RoleGrantPermission(ctx, "worker", "jobs/", "jobs0", clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	requireResult(client.AuthEnable(ctx))(t)
}
