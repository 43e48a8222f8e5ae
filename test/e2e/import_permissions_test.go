package e2e

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestImportedRoleHasOnePermissionPerRange(t *testing.T) {
	t.Parallel()
	ctx, etcd := newTestContext(t), startEtcd(t)
	source := etcd.NewClient()
	testutil.RequireResult(source.RoleAdd(ctx, "workers"))(t)
	testutil.RequireResult(source.RoleGrantPermission(ctx, "workers", "jobs", "", clientv3.PermissionType(clientv3.PermRead)))(t)
	for _, access := range []clientv3.PermissionType{clientv3.PermissionType(clientv3.PermWrite), clientv3.PermissionType(clientv3.PermRead)} {
		testutil.RequireResult(source.RoleGrantPermission(ctx, "workers", "jobs", "jobt", access))(t)
	}
	if stored := testutil.RequireResult(source.RoleGet(ctx, "workers"))(t).Perm; len(stored) != 3 {
		t.Fatalf("etcd stores %v, expected one range twice", stored)
	}

	c := cluster.New(t, cluster.Options{ReplicaCount: 1})
	restoreAndStart(t, c, "import", "--endpoints", etcd.ClientAddress)
	imported := testutil.RequireResult(c.NewClient().RoleGet(ctx, "workers"))(t).Perm
	if len(imported) != 2 || imported[0].PermType != clientv3.PermRead || imported[1].PermType != clientv3.PermReadWrite {
		t.Fatalf("imported permissions are %v, expected to read the key, and to read and write the range", imported)
	}
}
