package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// Short leases are abandoned, to observe their expiry. Live leases have the fleet's TTL.
	shortTTL        = 2 * time.Second
	liveTTL         = 10 * time.Second
	renewalInterval = 400 * time.Millisecond
	renewalTimeout  = time.Second
)

// leaseOwner holds one lease and records its life.
type leaseOwner struct {
	recorder *Recorder
	mutex    sync.Mutex
	record   Lease
}

func (r *Recorder) startLeaseWorkers(ctx context.Context) {
	replicas := r.endpoints[:len(r.config.Replicas)]
	for index, target := range r.endpoints {
		r.workers.Go(func() { r.runAbandoningWorker(ctx, target) })
		// A proxy's worker relies on the proxy's failover. The others move to the next replica themselves.
		targets := []endpoint{target}
		if index < len(replicas) {
			targets = slices.Concat(replicas[index:], replicas[:index])
		}
		r.workers.Go(func() { r.runLiveWorker(ctx, targets) })
	}
}

// grantLease returns a lease that holds a key, or nil after an error.
func (r *Recorder) grantLease(target endpoint, ttl time.Duration) *leaseOwner {
	ctx, cancel := context.WithTimeout(context.Background(), RequestTimeout)
	defer cancel()
	startTime := r.ReadClock()
	response, err := target.Grant(ctx, int64(ttl/time.Second))
	if err != nil {
		return nil
	}
	owner := &leaseOwner{recorder: r, record: Lease{
		ID: int64(response.ID), Key: fmt.Sprintf("%slease/%x", r.prefix, response.ID),
		TTL: time.Duration(response.TTL) * time.Second, RenewalStart: startTime, RenewalEnd: r.ReadClock(),
		IsProxied: slices.Contains(r.config.Proxies, target.name),
	}}
	if _, err = target.Put(ctx, owner.record.Key, "", clientv3.WithLease(response.ID)); err != nil {
		if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			owner.record.NotFoundTime = r.ReadClock()
		}
		owner.recordLease()
		return nil
	}
	return owner
}

func (o *leaseOwner) updateRecord(update func(*Lease)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	update(&o.record)
}

// getEarliestExpiry returns the time until which the lease is guaranteed to exist.
func (o *leaseOwner) getEarliestExpiry() (earliestExpiry time.Duration) {
	o.updateRecord(func(lease *Lease) { earliestExpiry = lease.RenewalStart + lease.TTL })
	return earliestExpiry
}

// recordLease must follow the last renewal.
func (o *leaseOwner) recordLease() {
	o.record.StopTime = o.recorder.ReadClock()
	o.recorder.updateHistory(func(history *History) { history.Leases = append(history.Leases, o.record) })
}

// renewUntilStopped renews on a raw stream until ctx ends or the lease is gone. After an error it uses the next of targets.
func (o *leaseOwner) renewUntilStopped(ctx context.Context, targets ...endpoint) {
	for attempt := 0; o.renewOnStream(ctx, targets[attempt%len(targets)]) != nil && sleepFor(ctx, retryInterval); attempt++ {
	}
}

func (o *leaseOwner) renewOnStream(ctx context.Context, target endpoint) error {
	// The stream outlives ctx, so that the outcome of the last renewal is known.
	streamContext, cancel := context.WithCancel(context.Background())
	defer cancel()
	timeout := time.AfterFunc(renewalTimeout, cancel)
	defer timeout.Stop()
	stream, err := etcdserverpb.NewLeaseClient(target.ActiveConnection()).LeaseKeepAlive(streamContext)
	if err != nil {
		return err
	}
	for {
		operation := Operation{Kind: Renew, Endpoint: target.name, Start: o.recorder.ReadClock()}
		timeout.Reset(renewalTimeout)
		// Recv reports the stream's error if Send fails.
		_ = stream.Send(&etcdserverpb.LeaseKeepAliveRequest{ID: o.record.ID})
		response, err := stream.Recv()
		timeout.Stop()
		o.recorder.recordOperation(operation, err)
		o.updateRecord(func(lease *Lease) {
			switch {
			case err != nil:
				lease.HasUnknownRenewal = true
			case response.TTL <= 0:
				lease.NotFoundTime = o.recorder.ReadClock()
			default:
				lease.RenewalStart, lease.RenewalEnd = operation.Start, o.recorder.ReadClock()
				if promised := time.Duration(response.TTL) * time.Second; promised > lease.TTL {
					lease.ExtendedUntil = max(lease.ExtendedUntil, operation.Start+promised)
					if lease.FirstExtensionTime == 0 {
						lease.FirstExtensionTime = operation.Start
					}
				}
			}
		})
		if err != nil || response.TTL <= 0 || !sleepFor(ctx, renewalInterval) {
			return err
		}
	}
}

// runAbandoningWorker renews each of its leases for a short time, and then lets it expire.
func (r *Recorder) runAbandoningWorker(ctx context.Context, target endpoint) {
	for sleepFor(ctx, retryInterval) {
		if owner := r.grantLease(target, shortTTL); owner != nil {
			lifetime, cancel := context.WithTimeout(ctx, rand.N(shortTTL))
			owner.renewUntilStopped(lifetime, target)
			cancel()
			owner.recordLease()
		}
	}
}

func (r *Recorder) runLiveWorker(ctx context.Context, targets []endpoint) {
	for sleepFor(ctx, retryInterval) {
		if owner := r.grantLease(targets[0], liveTTL); owner != nil {
			owner.record.IsLive = true
			owner.renewUntilStopped(ctx, targets...)
			owner.recordLease()
		}
	}
}
