package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/service/backup"
	"quorate/internal/state/auth"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func requireMatches(t *testing.T, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			t.Errorf("no match of %q in:\n%s", pattern, text)
		}
	}
}

func TestTopAndDiskUsageNameTheHeaviestClientsAndPrefixes(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	putValue(t, c.NewClient(), "images/base/layer", strings.Repeat("x", 1<<20))
	putValue(t, c.NewClient(), "escape\x1b/key", "")
	enableAuth(t, c)
	alice := newUserClient(t, c.BuildClientConfig(c.StartProxy().ClientAddress), "alice", alicePassword)
	root := newUserClient(t, c.BuildClientConfig(), "root", rootPassword)
	runAsRoot := func(arguments ...string) string {
		return requireOutput(t, "", c.RunQuorate, append(arguments, "--user", "root:"+rootPassword)...)
	}

	// Through a proxy, alice sends most requests. Directly, root receives most bytes.
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	// The load is open-loop, so that at any response latency alice's request rate exceeds that of the proxy's probes.
	startLoad := func(interval time.Duration, sendRequest func(index int)) {
		load.Go(func() {
			for index, ticks := 0, time.Tick(interval); ctx.Err() == nil; index++ {
				<-ticks
				load.Go(func() { sendRequest(index) })
			}
		})
	}
	startLoad(10*time.Millisecond, func(index int) {
		_, _ = alice.Txn(ctx).Then(clientv3.OpPut(fmt.Sprint("jobs/queue/", index), "value")).Commit()
	})
	startLoad(250*time.Millisecond, func(int) { _, _ = root.Get(ctx, "images/base/layer") })
	requireMatches(t, runAsRoot("top"), `USER.*\nalice `, `HOST.*\n127\.`, `\njobs/queue/ +[1-9]`)
	requireMatches(t, runAsRoot("top", "--sort", "bytes", "--depth", "1", "--json"), `"user":\[{"name":"root"`, `"prefix":\[{"name":"images/"`)
	requireMatches(t, runAsRoot("du", "--sort", "growth"), `^PREFIX.*\njobs/queue/ .* \+[1-9].*\nimages/base/ +1 +1MiB +\+0B\n"escape\\x1b/" `)

	const aliceCredentials = "alice:" + alicePassword
	output := requireOutput(t, "", c.RunQuorate, "du", "jobs/", "--json", "--duration", "10ms", "--user", aliceCredentials)
	requireMatches(t, output, `^{"prefixes":\[{"prefix":"jobs/queue/"[^}]*}\]`)
	requireFailure(t, "permission denied", c.RunQuorate, "du", "--user", aliceCredentials)
	requireFailure(t, "permission denied", c.RunQuorate, "top", "jobs/", "--user", aliceCredentials)
	requireFailure(t, "duration is 1h0m0s, expected", c.RunQuorate, "top", "--duration", "1h")
}

func TestDiskUsageCountsEveryKeyAcrossTimeSlices(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client := c.NewClient()
	for group := range 200 {
		var puts []clientv3.Op
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("%d/%d/key", group, index), "value"))
		}
		testutil.RequireResult(client.Txn(t.Context()).Then(puts...).Commit())(t)
	}
	status := testutil.RequireResult(c.Replicas[0].GetStatus())(t)
	requireOutput(t, fmt.Sprintf(`"total":{"prefix":"","key_count":20000,"bytes":%d,`, status.DbSizeInUse), c.RunQuorate, "du", "--json", "--duration", "10ms")
}

func TestAuditLinesNameTheCallerAndNoSecret(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	replica := c.Replicas[0]
	enableAuth(t, c)
	root := newUserClient(t, c.BuildClientConfig(replica.ClientAddress), "root", rootPassword)
	alice := newUserClient(t, c.BuildClientConfig(replica.ClientAddress), "alice", alicePassword)
	startTime := time.Now()
	for range 20 {
		_, err := alice.Put(t.Context(), "jobs/a", strings.Repeat("secret-value", 140_000))
		requireEtcdError(t, "large put", err, rpctypes.ErrRequestTooLarge)
		_, err = alice.RoleDelete(t.Context(), "jobs")
		requireEtcdError(t, "role deletion", err, rpctypes.ErrPermissionDenied)
	}
	maxLineCount := 2 * (1 + int(time.Since(startTime)/(5*time.Second)))
	added := testutil.RequireResult(root.MemberAddAsLearner(t.Context(), []string{"http://" + replica.Host + ":1"}))(t)
	testutil.RequireResult(root.UserChangePassword(t.Context(), "root", "new-password"))(t)
	replica.WaitForLog("auth.changePassword")
	replica.WaitForLog("refused at a limit")
	log := replica.ReadLog()
	requireMatches(t, log,
		`msg=audit action=auth.grantPermission user="" host=127\S+ via=127\S+ role=jobs permission=READWRITE key=jobs/ rangeEnd=jobs0\n`,
		`msg=audit action=auth.enable user="" host=\S+ via=\S+\n`,
		`(?m)msg=audit action=auth.changePassword user=root host=\S+ via=\S+ targetUser=root$`,
		`msg=audit action=auth.deleteRole user=alice .* error="etcdserver: permission denied"`,
		fmt.Sprintf(`msg=audit action=member.add user=root .* member=%x`, added.Member.ID),
		`msg="refused at a limit" action=Put user=alice .* error="etcdserver: request is too large"`)
	if lineCount := strings.Count(log, " user=alice"); lineCount > maxLineCount {
		t.Errorf("alice caused %d lines, expected at most %d", lineCount, maxLineCount)
	}
	requireNoSecrets(t, replica, rootPassword, alicePassword, "new-password", "secret-value")
}

func TestBackupRoleSavesToStandardOutputAndCannotBecomeRoot(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	putValue(t, c.NewClient(), "key", "value")
	enableAuth(t, c)
	arguments := []string{"snapshot", "save", "-", "--user", "alice:" + alicePassword}
	requireFailure(t, "permission denied", c.RunQuorate, arguments...)
	root := newUserClient(t, c.BuildClientConfig(), "root", rootPassword)
	testutil.RequireResult(root.RoleAdd(t.Context(), "quorate-backup"))(t)
	testutil.RequireResult(root.UserGrantRole(t.Context(), "alice", "quorate-backup"))(t)

	path := filepath.Join(t.TempDir(), "backup")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(requireOutput(t, "", c.RunQuorate, arguments...)), 0o600))
	c.Replicas[0].WaitForLog("level=INFO msg=audit action=snapshot.save user=alice")
	requireOutput(t, `"key_count":1,`, cluster.RunQuorate, "snapshot", "inspect", path, "--json")
	_, machine, err := backup.LoadFile(path, func(int64, int64) {})
	testutil.RequireNoError(t, err)
	requireTokenRefused(t, c, machine.GetAuthState().SignToken(auth.Identity{Name: "root"}, machine.GetLogTime()+time.Hour))
	requireFailure(t, "permission denied", c.RunQuorate, "put", "key", "value", "--user", "alice:"+alicePassword)
}

func TestAuthStaysEnabledWhereOnlyPasswordsProtectThePort(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	replica := c.Replicas[0]
	reservation := testutil.RequireResult(net.Listen("tcp", ":0"))(t)
	port := fmt.Sprint(":", reservation.Addr().(*net.TCPAddr).Port)
	testutil.RequireNoError(t, reservation.Close())
	replica.ClientAddress = replica.Host + port
	replica.Arguments = append(replica.Arguments, "--listen-client", port, "--trusted-ca-file=")
	c.StartAll()
	enableAuth(t, c)
	_, err := newUserClient(t, c.BuildClientConfig(), "root", rootPassword).AuthDisable(t.Context())
	requireError(t, err, "only passwords protect")
}
