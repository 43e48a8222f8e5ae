package fault

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/bench/driver"
	"quorate/internal/testutil"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

// userPassword is the password of every user that enableAuth creates.
const userPassword = "password"

// enableAuth creates the users of the workloads. The harness and the proxy keep root's certificate.
func (h *harness) enableAuth() *audit.AuthConfig {
	t, root := h.t, h.client
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	config := &audit.AuthConfig{User: "worker", Password: userPassword, GuestUser: "guest", RootTLS: h.BuildTLSConfig("root")}
	testutil.RequireResult(h.Certificates.IssueClient(config.GuestUser))(t)
	for _, user := range []string{"root", config.User, config.GuestUser} {
		testutil.RequireResult(root.UserAdd(ctx, user, config.Password))(t)
	}
	testutil.RequireResult(root.UserGrantRole(ctx, "root", "root"))(t)
	testutil.RequireResult(root.RoleAdd(ctx, config.User))(t)
	for _, prefix := range []string{audit.KeyPrefix, driver.KeyPrefix} {
		testutil.RequireResult(root.RoleGrantPermission(ctx, config.User, prefix, clientv3.GetPrefixRangeEnd(prefix), clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	}
	testutil.RequireResult(root.UserGrantRole(ctx, config.User, config.User))(t)
	testutil.RequireResult(root.AuthEnable(ctx))(t)
	return config
}

// The recorder's token is issued once, and must outlive each of these faults.
func TestFaultsWithAuth(t *testing.T) {
	runScenarioWithOptions(t, scenarioOptions{useAuth: true}, func(h *harness) {
		h.transferLeadership(0, h.shuffleReplicas(1)[0])
		for _, injectFault := range []faultFunc{(*harness).killAndRestart, (*harness).pauseAndResume, (*harness).partitionBothWays, (*harness).wipeDisks} {
			injectFault(h, 2*electionTimeout, h.shuffleReplicas(0)[:2]...)
		}
		h.restartProxies()
		h.rebootMajority(0, h.Replicas...)
	})
}
