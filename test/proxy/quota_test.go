package proxy

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/launcher"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestFullPrefixRefusesOnlyItsOwnWrites(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	replica, files := c.Replicas[0], testutil.RequireResult(c.Certificates.IssueClient("host1"))(t)
	host := c.startLendingProxy(replica.ClientAddress, files)
	runAsHost := func(arguments ...string) (string, error) {
		return cluster.RunQuorate(append(arguments, launcher.BuildClientFlags(c.GetEndpoints(), files)...)...)
	}
	requireMatch := func(pattern string, run func(...string) (string, error), arguments ...string) {
		t.Helper()
		if output, err := run(arguments...); !regexp.MustCompile(pattern).MatchString(fmt.Sprint(output, err)) {
			t.Fatalf("%q printed %q and returned %v, expected a match of %s", arguments, output, err, pattern)
		}
	}
	testutil.RequireResult(c.root.Put(newContext(t), "own/data", strings.Repeat("x", 1024-64-len("own/data"))))(t)
	requireMatch(`own/ +1KiB +1KiB +100%`, c.RunQuorate, "quota", "set", "own/", "1 KiB")
	requireMatch(`other/ +0B +1MiB +0%`, c.RunQuorate, "quota", "set", "other/", "1MiB")
	replica.Stop()
	c.StartAll()

	if err := buildPut(t, host)(); !strings.Contains(fmt.Sprint(err), `FailedPrecondition desc = quorate: the quota of the prefix "own/" is exceeded`) {
		t.Errorf("a put under the full prefix returned %v", err)
	}
	replica.WaitForLog(`the quota of the prefix`)
	testutil.RequireResult(cluster.RunQuorate(append(append([]string{"lock", "other/job"}, c.BuildClientFlags(replica.ClientAddress)...), "--", "true")...))(t)
	requireMatch(`(?s)total.*USE\nown/ +1KiB +1KiB +100%\n<nil>`, runAsHost, "du", "own/", "--duration", "10ms")
	requireMatch(`USE\nown/[^\n]*\n<nil>`, runAsHost, "quota", "list")
	requireMatch("permission denied", runAsHost, "quota", "remove", "own/")
	requireMatch(`SIZE is "0", expected a positive`, c.RunQuorate, "quota", "set", "own/", "0")
	requireMatch(`"own" has no quota`, c.RunQuorate, "quota", "remove", "own")
	testutil.RequireResult(pb.NewKVClient(host).DeleteRange(newContext(t), &pb.DeleteRangeRequest{Key: []byte("own/data")}))(t)
	testutil.RequireNoError(t, buildPut(t, host)())
}
