package supervisor

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/client"
	"quorate/internal/platform/clock"
)

const retryInterval = 100 * time.Millisecond

// lockDescription is what a process needs to renew the lease of a lock. `lock` sends it to its guard as one line of JSON.
type lockDescription struct {
	Config         client.Config
	Key            []byte
	Token, LeaseID int64
	TTL            time.Duration
}

// lockRetainer renews the lease after the session of `lock` has stopped doing so, if a descendant cannot be killed before it expires.
// `lock` and its guard have one each, because either may be stopped or killed. The renewals end with the process.
type lockRetainer struct {
	lockDescription
	// firstKillTime is 0 until SIGKILL is due.
	firstKillTime time.Duration
	hasStarted    bool
	isRenewing    atomic.Bool
}

// checkDescendants starts the renewals if they are needed.
func (r *lockRetainer) checkDescendants(descendants *descendantSet, schedule guardSchedule) {
	now := clock.ReadBootTime()
	if r.hasStarted || now < schedule.KillTime-schedule.GracePeriod {
		return
	}
	if r.firstKillTime == 0 && now >= schedule.KillTime {
		r.firstKillTime = now
	}
	// A process in an uninterruptible system call accepts SIGKILL without ending.
	hasSurvivedKill := r.firstKillTime != 0 && now >= r.firstKillTime+r.TTL/20
	if r.hasStarted = hasSurvivedKill || descendants.isSignalDenied(); r.hasStarted {
		r.isRenewing.Store(true)
		go r.renewWhileHeld()
	}
}

// renewWhileHeld returns when the key of the lock is gone, or when a reachable cluster has renewed nothing for a TTL.
func (r *lockRetainer) renewWhileHeld() {
	defer r.isRenewing.Store(false)
	store, err := client.New(r.Config)
	if err != nil {
		return
	}
	defer store.Close()
	startNotice := sync.OnceFunc(func() {
		go printNotice(fmt.Sprintf("process %d renews the lease until the command's remaining processes have ended, "+
			"or the lock is broken", os.Getpid()))
	})
	for failureDuration := time.Duration(0); failureDuration < r.TTL; {
		// The read also selects a working endpoint and replaces an expired auth token. It waits for the end of an outage, which a lease can outlast.
		response, err := store.Get(context.Background(), string(r.Key))
		if err == nil && (len(response.Kvs) == 0 || response.Kvs[0].CreateRevision != r.Token) {
			return
		}
		if r.renewLease(store) {
			failureDuration = 0
			startNotice()
			time.Sleep(r.TTL / 5)
		} else {
			failureDuration += retryInterval
			time.Sleep(retryInterval)
		}
	}
}

func (r *lockRetainer) renewLease(store *client.Client) (isRenewed bool) {
	ctx, cancel := context.WithTimeout(context.Background(), r.TTL/5)
	defer cancel()
	stream, err := etcdserverpb.NewLeaseClient(store.GetConnection()).LeaseKeepAlive(ctx)
	if err != nil {
		return false
	}
	// Recv fails after a failed Send.
	_ = stream.Send(&etcdserverpb.LeaseKeepAliveRequest{ID: r.LeaseID})
	response, err := stream.Recv()
	return err == nil && response.TTL > 0
}

// printNotice can block. The standard error may also be a closed pipe, or a terminal that stops background writers.
func printNotice(text string) {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU)
	fmt.Fprintln(os.Stderr, "quorate:", text)
}
