package clients

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/platform/processtree"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startHostProxy returns a ready proxy on a Unix socket, behind a rack proxy.
func startHostProxy(t *testing.T, c *cluster.Cluster) (proxy *cluster.Process, address string) {
	address = "unix:" + filepath.Join(testutil.MakeMemoryDirectory(t), "socket")
	proxy = cluster.NewProcess(t, "host", "proxy", "--listen", address, "--endpoints", c.StartProxy().ClientAddress)
	proxy.Start()
	proxy.WaitForLog("serving clients")
	return proxy, address
}

// startChild returns the ID of a child process, and a function that kills it.
func startChild(t *testing.T) (processID int, killChild func()) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	testutil.RequireNoError(t, child.Start())
	return child.Process.Pid, func() {
		testutil.RequireNoError(t, child.Process.Kill())
		_ = child.Wait()
	}
}

func buildBindRequest(t *testing.T, leaseID clientv3.LeaseID, processIDs ...int) *coordinationpb.BindLeaseRequest {
	request := &coordinationpb.BindLeaseRequest{Lease: int64(leaseID)}
	for _, processID := range processIDs {
		stat := testutil.RequireResult(processtree.ReadStat(processID))(t)
		request.Processes = append(request.Processes,
			&coordinationpb.Process{Id: int32(processID), StartTicks: stat.Starttime})
	}
	return request
}

func bindLease(t *testing.T, store *client.Client, request *coordinationpb.BindLeaseRequest) error {
	_, err := coordinationpb.NewCoordinationClient(store.GetConnection()).BindLease(testutil.NewContext(t), request)
	return err
}

func requireReason(t *testing.T, err error, expected coordinationpb.Failure_Reason) {
	t.Helper()
	if coordinationpb.GetFailure(err).GetReason() != expected {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func isLeaseAlive(t *testing.T, stock *clientv3.Client, leaseID clientv3.LeaseID) bool {
	return testutil.RequireResult(stock.TimeToLive(t.Context(), leaseID))(t).TTL > 0
}

// The TTL outlasts the test. The worker holds a file lock for as long as it runs.
func TestKilledLockCommandIsReleasedAfterItsWork(t *testing.T) {
	t.Parallel()
	killLock := func(lockID, _ int) { _ = syscall.Kill(lockID, syscall.SIGKILL) }
	killBoth := func(lockID, guardID int) {
		_ = syscall.Kill(lockID, syscall.SIGSTOP)
		_ = syscall.Kill(guardID, syscall.SIGKILL)
		_ = syscall.Kill(lockID, syscall.SIGKILL)
	}
	for name, scenario := range map[string]struct {
		namespaceFlag string
		isInContainer bool
		injectFault   func(lockID, guardID int)
	}{
		"LockKilled":  {"--pid-namespace=false", false, killLock},
		"BothKilled":  {"--pid-namespace", false, killBoth},
		"InContainer": {"--pid-namespace=false", true, killLock},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNamespaceCluster(t)
			_, address := startHostProxy(t, c)
			path := filepath.Join(t.TempDir(), "worker")
			holder := cluster.NewProcess(t, "lock", "lock", "job", "--release-at-exit", scenario.namespaceFlag,
				"--ttl", "10m", "--endpoints", address, "--", "sh", "-c",
				`exec 9>"$0"; flock 9; trap "" TERM; setsid sh -c 'echo started; exec sleep 90' & wait`, path)
			if scenario.isInContainer {
				holder.CommandPrefix = []string{"unshare", "--pid", "--mount-proc", "--kill-child"}
			}
			holder.Start()
			holder.WaitForLog("started")
			lockID := holder.GetPID()
			if scenario.isInContainer {
				lockID = processtree.ListChildren(lockID)[0]
			}
			successor := startCommand(t, c, "lock", "job", "--", "flock", "--nonblock", path, "echo", "alone")
			waitForContenderCount(t, c.NewClient(), "job", 2)
			scenario.injectFault(lockID, findGuardID(t, lockID))
			expectExit(t, successor, 0, "alone")
		})
	}
}

func TestLeaseEndsOnlyWithLastOfItsProcesses(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy, address := startHostProxy(t, c)
	stock := c.NewClient()
	store := openLibrary(t, client.Config{Endpoints: []string{address}})
	firstID, killFirst := startChild(t)
	secondID, killSecond := startChild(t)
	leaseID := clientv3.LeaseID(grantLease(t, stock))
	sentinelID := clientv3.LeaseID(grantLease(t, stock))
	testutil.RequireNoError(t, bindLease(t, store, buildBindRequest(t, leaseID, firstID, secondID)))
	testutil.RequireNoError(t, bindLease(t, store, buildBindRequest(t, sentinelID, firstID)))
	requireReason(t, bindLease(t, store, buildBindRequest(t, leaseID, firstID)),
		coordinationpb.Failure_REASON_DEFINITION_MISMATCH)
	// The end of the socket is no exit.
	testutil.RequireNoError(t, store.Close())
	killFirst()
	proxy.WaitForLog("revoked the lease")
	if !isLeaseAlive(t, stock, leaseID) || isLeaseAlive(t, stock, sentinelID) {
		t.Fatal("the exit of the first process has not ended exactly the lease that had no other")
	}
	killSecond()
	testutil.WaitUntil(t, "the lease has ended", func() bool { return !isLeaseAlive(t, stock, leaseID) })
}

func TestRestartedProxyRevokesOnlyLeasesOfExitedProcesses(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy, address := startHostProxy(t, c)
	stock, store := c.NewClient(), openLibrary(t, client.Config{Endpoints: []string{address}})
	exitingID, killExiting := startChild(t)
	livingID, killLiving := startChild(t)
	endedID, keptID := clientv3.LeaseID(grantLease(t, stock)), clientv3.LeaseID(grantLease(t, stock))
	testutil.RequireNoError(t, bindLease(t, store, buildBindRequest(t, endedID, exitingID)))
	testutil.RequireNoError(t, bindLease(t, store, buildBindRequest(t, keptID, exitingID, livingID)))
	proxy.Kill()
	killExiting()
	proxy.Start()
	requireLeaseEnd(t, stock, endedID)
	testutil.WaitUntil(t, "the proxy has a pidfd", func() bool { return hasPidfdOf(proxy.GetPID(), livingID) })
	if !isLeaseAlive(t, stock, keptID) {
		t.Fatal("the restarted proxy has revoked a lease with a living process")
	}
	killLiving()
	requireLeaseEnd(t, stock, keptID)
}

func TestRestartedProxyWithoutFilesRevokesOnlyRepeatedBindings(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy, address := startHostProxy(t, c)
	stock := c.NewClient()
	store := openLibrary(t, client.Config{Endpoints: []string{address}, TTL: 10 * time.Second})
	childID, killChild := startChild(t)
	forgottenID := clientv3.LeaseID(grantLease(t, stock))
	testutil.RequireNoError(t, bindLease(t, store, buildBindRequest(t, forgottenID, childID)))
	session := testutil.RequireResult(store.NewSession(t.Context()))(t)
	testutil.RequireNoError(t, session.BindToProcesses(t.Context(), childID))
	proxy.Kill()
	testutil.RequireNoError(t, os.RemoveAll(strings.TrimPrefix(address, "unix:")+".session.bindings"))
	proxy.Start()
	testutil.WaitUntil(t, "the proxy has a pidfd", func() bool { return hasPidfdOf(proxy.GetPID(), childID) })
	// A pidfd precedes its binding by one commit, after which the exit is still reported.
	killChild()
	proxy.WaitForLog("revoked the lease")
	if !isLeaseAlive(t, stock, forgottenID) || isLeaseAlive(t, stock, session.GetLease()) {
		t.Fatal("the restarted proxy has not revoked exactly the lease whose binding was repeated")
	}
}

func hasPidfdOf(ownerID, processID int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", ownerID))
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path)
		return strings.Contains(string(content), fmt.Sprintf("\nPid:\t%d\n", processID))
	})
}

func TestBindingNamesOnlyVisibleRelatives(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	_, address := startHostProxy(t, c)
	leaseID := clientv3.LeaseID(grantLease(t, c.NewClient()))
	store := openLibrary(t, client.Config{Endpoints: []string{address}, ReleasesAtExit: true})
	const notVisible = coordinationpb.Failure_REASON_PROCESS_NOT_VISIBLE

	// Behind a relay of the socket, the same ID names another process.
	relayed := buildBindRequest(t, leaseID, os.Getpid())
	relayed.Processes[0].StartTicks++
	requireReason(t, bindLease(t, store, relayed), notVisible)
	relayed.Processes[0].Id = -1
	requireReason(t, bindLease(t, store, relayed), notVisible)
	requireReason(t, bindLease(t, store, buildBindRequest(t, leaseID+1, os.Getpid())),
		coordinationpb.Failure_REASON_LEASE_ENDED)
	testutil.RequireNoError(t, bindLease(t, store, buildBindRequest(t, leaseID, os.Getppid())))
	testutil.RequireResult(store.Lock(t.Context(), "job"))(t)

	remote := openLibrary(t, client.Config{Endpoints: c.GetEndpoints(), ReleasesAtExit: true})
	_, err := remote.Lock(testutil.NewContext(t), "other")
	requireReason(t, err, notVisible)
	expectExit(t, startCommand(t, c, "lock", "third", "--release-at-exit", "--", "echo", "started"),
		1, `[^\n]*needs the Unix socket of a host proxy[^\n]*`)
}
