package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/test/lockcheck"
)

const (
	contenderClientCount = 2
	// blockedTTL outlasts the run, so that only the cluster's record of a canceled call can delete its key.
	blockedTTL          = 24 * time.Hour
	blockedCallInterval = 200 * time.Millisecond
	blockedCallCounter  = "canceled calls of the Lock service"
)

// coordinationCounters are among those of lockcheck.Record.CountOutcomes.
var coordinationCounters = []string{
	"Acquire OK", "Release OK", "Renew OK", "ListContenders OK", "hold of CONTENDER_FORM_COORDINATION",
}

// lockEnvironment implements lockcheck.Environment.
type lockEnvironment struct {
	*Recorder
	ctx context.Context
}

func (r *Recorder) getLockNames() lockcheck.Names { return lockcheck.Names(r.prefix + "contended/") }

// PauseClient implements lockcheck.Environment.
func (e lockEnvironment) PauseClient() bool { return e.pauseClient(e.ctx) }

// UpdateRecord implements lockcheck.Environment.
func (e lockEnvironment) UpdateRecord(update func(*lockcheck.Record)) {
	e.updateHistory(func(history *History) { update(&history.Coordination) })
}

// GrantLease implements lockcheck.Environment.
func (e lockEnvironment) GrantLease() int64 { return e.grantPlainLease(lockcheck.TTL) }

// grantPlainLease returns a lease without a key, or 0 after an error.
func (e lockEnvironment) grantPlainLease(ttl time.Duration) int64 {
	var response etcdserverpb.LeaseGrantResponse
	if e.SendRequest(&etcdserverpb.LeaseGrantRequest{TTL: int64(ttl / time.Second)}, &response) != nil {
		return 0
	}
	return response.ID
}

// drawCallTimeout sometimes returns a timeout that can fall before, during or after the call's write.
func drawCallTimeout() time.Duration {
	if rand.IntN(5) == 0 {
		return 50 * time.Microsecond << rand.IntN(12)
	}
	return RequestTimeout / 4
}

// SendRequest implements lockcheck.Environment.
func (e lockEnvironment) SendRequest(request, response proto.Message) error {
	service := coordinationpb.Coordination_ServiceDesc.ServiceName
	switch request.(type) {
	case *etcdserverpb.TxnRequest:
		service = etcdserverpb.KV_ServiceDesc.ServiceName
	case *etcdserverpb.LeaseGrantRequest, *etcdserverpb.LeaseRevokeRequest:
		service = etcdserverpb.Lease_ServiceDesc.ServiceName
	case *v3lockpb.LockRequest, *v3lockpb.UnlockRequest:
		service = v3lockpb.Lock_ServiceDesc.ServiceName
	}
	method := strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request")
	ctx, cancel := context.WithTimeout(e.ctx, drawCallTimeout())
	defer cancel()
	return e.chooseEndpoint().ActiveConnection().Invoke(ctx, "/"+service+"/"+method, request, response)
}

// startCoordinationWorkers starts clients of every form of lock, which contend for the same few names.
func (r *Recorder) startCoordinationWorkers(ctx context.Context) error {
	e := lockEnvironment{r, ctx}
	if err := retryRequest("take the blocked lock", r.takeBlockedLock); err != nil {
		return err
	}
	runs := []func(*lockcheck.Client){
		(*lockcheck.Client).RunTryLocks,
		func(c *lockcheck.Client) { c.RunBreaks(string(c.Names)) },
		e.runLockServiceCalls,
		e.runClientMutexes,
		e.runBlockedCalls,
		func(c *lockcheck.Client) { e.runLibraryLocks(c, r.longHolderLibrary, "") },
	}
	for range contenderClientCount {
		runs = append(runs, func(c *lockcheck.Client) { c.RunContenders(true) })
	}
	for index, library := range r.libraries {
		runs = append(runs, func(c *lockcheck.Client) { e.runLibraryLocks(c, library, formatLibraryWorker(index)) })
	}
	for index, run := range runs {
		random := rand.New(rand.NewPCG(rand.Uint64(), 0))
		r.workers.Go(func() { run(&lockcheck.Client{Environment: e, Names: r.getLockNames(), Random: random, ID: index}) })
	}
	return nil
}

// takeBlockedLock puts the same key in each attempt.
func (r *Recorder) takeBlockedLock(ctx context.Context) error {
	if r.blockedLease == 0 {
		response, err := r.balanced.Grant(ctx, int64(blockedTTL/time.Second))
		if err != nil {
			return err
		}
		r.blockedLease = response.ID
	}
	key := fmt.Sprintf("%s/%x", r.getLockNames().GetBlocked(), r.blockedLease)
	_, err := r.balanced.Put(ctx, key, "", clientv3.WithLease(r.blockedLease))
	return err
}

func (e lockEnvironment) runBlockedCalls(c *lockcheck.Client) {
	for sleepFor(e.ctx, blockedCallInterval) {
		if lease := e.grantPlainLease(blockedTTL); lease != 0 {
			// The checkers find a grant among the events.
			_ = e.SendRequest(&v3lockpb.LockRequest{Name: []byte(c.Names.GetBlocked()), Lease: lease}, &v3lockpb.LockResponse{})
			e.incrementCount(blockedCallCounter)
		}
	}
}

// waitForBlockedQueue gives the cluster settleTimeout to delete the keys of canceled calls.
// The checkers report the rest.
func (r *Recorder) waitForBlockedQueue() {
	_ = retryRequest("count the keys of canceled calls", func(ctx context.Context) error {
		response, err := r.balanced.Get(ctx, r.getLockNames().GetBlocked(), clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil && response.Count > 1 {
			return errors.New("some exist")
		}
		return err
	})
}

// holdLock works under a lock that the client has just been granted.
func holdLock(c *lockcheck.Client, hold lockcheck.Hold, key string, deadline time.Duration) {
	hold.Start = c.ReadClock()
	c.WriteFencedKey(key, hold.Token)
	c.PauseClient()
	c.RecordHold(hold, deadline)
}

// runLockServiceCalls repeats a failed call with the same lease, on any endpoint.
func (e lockEnvironment) runLockServiceCalls(c *lockcheck.Client) {
	c.RunWithLeases(func(lease int64, deadline time.Duration) {
		name := c.DrawName()
		var response v3lockpb.LockResponse
		for e.SendRequest(&v3lockpb.LockRequest{Name: []byte(name), Lease: lease}, &response) != nil {
			if !c.PauseClient() || c.ReadClock() > deadline {
				return
			}
		}
		hold := lockcheck.Hold{Name: name, Form: lockcheck.FormServiceCall, Token: response.Header.Revision}
		holdLock(c, hold, string(response.Key), deadline)
		// After an error, the key ends with its lease.
		_ = e.SendRequest(&v3lockpb.UnlockRequest{Key: response.Key}, &v3lockpb.UnlockResponse{})
	})
}

// runClientMutexes releases each lock by the revocation of its lease.
func (e lockEnvironment) runClientMutexes(c *lockcheck.Client) {
	c.RunWithLeases(func(lease int64, deadline time.Duration) {
		ctx, cancel := context.WithTimeout(e.ctx, lockcheck.TTL)
		defer cancel()
		name := c.DrawName()
		var acquisition Acquisition
		if _, err := lockClientMutex(ctx, e.chooseEndpoint(), lease, name, &acquisition); err == nil {
			hold := lockcheck.Hold{Name: name, Form: lockcheck.FormClientKey, Token: acquisition.Token}
			holdLock(c, hold, acquisition.Key, deadline)
		}
	})
}

// runLibraryLocks shares the lease of library with its other workers. Unless roundWorker is empty,
// that worker's rounds show the time in which library could have deleted the key of a failed call.
func (e lockEnvironment) runLibraryLocks(c *lockcheck.Client, library *client.Client, roundWorker string) {
	for c.PauseClient() {
		name := c.DrawName()
		value := string(c.CreateValue())
		ctx, cancel := context.WithTimeout(e.ctx, drawCallTimeout())
		lock, err := library.Campaign(ctx, name, value)
		cancel()
		if err == nil {
			e.holdLibraryLock(c, lock)
		}
		if roundWorker != "" && name != c.Names.GetUnprotected() {
			round := LockRound{Worker: roundWorker, Value: value, End: c.ReadClock()}
			e.updateHistory(func(history *History) { history.LockRounds = append(history.LockRounds, round) })
		}
	}
}

func startHold(c *lockcheck.Client, lock *client.Lock) lockcheck.Hold {
	return lockcheck.Hold{Name: lock.Name, Form: lockcheck.FormCoordination, Token: lock.Token, Start: c.ReadClock()}
}

// holdLibraryLock sometimes moves lock to a lease of its own, and sometimes uses all its time to stop.
func (e lockEnvironment) holdLibraryLock(c *lockcheck.Client, lock *client.Lock) {
	defer lock.Unlock()
	e.incrementCount("contended locks of package client")
	hold := startHold(c, lock)
	if rand.IntN(4) == 0 {
		lock.GetLease()
	}
	c.WriteFencedKey(lock.Key, lock.Token)
	c.PauseClient()
	if lock.Context().Err() != nil && lock.GetTTL() == shortTTL {
		e.incrementCount("holders that worked until their deadline")
		sleepFor(e.ctx, lock.GetRemainingTTL())
	}
	c.RecordHold(hold, c.ReadClock()+lock.GetRemainingTTL())
}
