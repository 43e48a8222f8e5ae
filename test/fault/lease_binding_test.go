package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/launcher"
	"quorate/internal/testutil"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

const (
	bindingWorkerCount = 4
	// boundTTL outlasts every run, so only the release at exit can end a bound lease.
	boundTTL = 24 * time.Hour
	// maxBoundLifetime lets a process outlive some faults, and exit during others.
	maxBoundLifetime = 4 * time.Second
	// socketProxyFaultInterval separates the kills and pauses of the proxy that has the bindings.
	socketProxyFaultInterval = 5 * time.Second
)

// startLeaseBindings binds leases to short-lived processes, through another host proxy that is killed and paused.
// The checker early-expiry reports a lease that ends before its process is killed.
// stopBindings requires that some lease has ended afterwards.
func (h *harness) startLeaseBindings() (stopBindings func()) {
	address := "unix:" + filepath.Join(testutil.MakeMemoryDirectory(h.t), "socket")
	upstreamFlags := h.BuildClientFlags(h.rackProxies[0].ClientAddress, h.rackProxies[1].ClientAddress)
	arguments := slices.Concat([]string{"proxy", "--listen", address}, upstreamFlags)
	proxy := cluster.NewProcess(h.t, "socket-proxy", arguments...)
	proxy.Start()
	config := client.Config{Endpoints: []string{address}, TTL: boundTTL}
	if h.userName != "" {
		config.Username = h.userName
		config.Password = userPassword
	}
	library := testutil.RequireResult(client.New(config))(h.t)
	prefix := h.recorder.GetKeyPrefix() + "bound/"
	ctx, cancel := context.WithCancel(h.t.Context())
	var workers sync.WaitGroup
	h.t.Cleanup(workers.Wait)
	for range bindingWorkerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				h.bindLeaseToChild(ctx, library, prefix)
			}
		})
	}
	workers.Go(func() {
		for sleepUnlessDone(ctx, socketProxyFaultInterval) {
			if rand.IntN(2) == 0 {
				proxy.Kill()
				proxy.Start()
				continue
			}
			proxy.Pause()
			sleepUnlessDone(ctx, rand.N(faultDuration))
			proxy.Resume()
		}
	})
	h.t.Cleanup(func() { library.Close() })
	return func() {
		proxy.WaitForLog("revoked the lease")
		cancel()
		workers.Wait()
	}
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// bindLeaseToChild kills the child after a random time, also if the binding has an unknown outcome.
func (h *harness) bindLeaseToChild(ctx context.Context, library *client.Client, prefix string) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(maxBoundLifetime))
	defer cancel()
	defer sleepUnlessDone(ctx, maxBoundLifetime)
	lease := audit.Lease{TTL: boundTTL, RenewalStart: h.recorder.ReadClock(), HasUnknownRenewal: true}
	session, err := library.NewSession(ctx)
	if err != nil {
		return
	}
	lease.ID = int64(session.GetLease())
	lease.Key = fmt.Sprint(prefix, lease.ID, ".key")
	if _, err := library.Put(ctx, lease.Key, "", clientv3.WithLease(session.GetLease())); err != nil {
		return
	}
	child := launcher.BindToParent(exec.Command("sleep", "600"))
	if err := child.Start(); err != nil {
		h.t.Errorf("start a child process: %v", err)
		return
	}
	// Without a binding, the lease stays.
	_ = session.BindToProcesses(ctx, child.Process.Pid)
	<-ctx.Done()
	lease.RevokeTime = h.recorder.ReadClock()
	h.recorder.RecordLease(lease)
	_ = child.Process.Kill()
	_ = child.Wait()
}
