package cli

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/platform/clock"
)

// A holder's schedule, as fractions of the TTL since it sent the last acknowledged renewal.
const (
	renewFraction = 0.2
	// stopFraction is when the holder must begin to stop.
	stopFraction = 0.7
	// killFraction is when it must have stopped. The rest covers NTP's largest slew, 1/12.
	killFraction = 0.9

	// leasePollInterval is the period of deadline checks. They poll, because Go's timers ignore host suspension.
	leasePollInterval = 20 * time.Millisecond
	retryInterval     = 100 * time.Millisecond
	maxAttemptTimeout = time.Second
)

var errLeaseUnconfirmed = errors.New("no lease renewal was acknowledged in time")

// holderOptions holds the flags that lock and elect share.
type holderOptions struct {
	*connectionOptions
	ttl         time.Duration
	waitTimeout time.Duration
}

func addHolderFlags(command *cobra.Command) *holderOptions {
	options := &holderOptions{connectionOptions: addConnectionFlags(command)}
	command.Flags().DurationVar(&options.ttl, "ttl", 10*time.Second, "TTL of the lease: the time until a dead holder is replaced")
	command.Flags().DurationVar(&options.waitTimeout, "wait-timeout", 0, "exit with code 75 after waiting this long (default: no limit)")
	return options
}

// lockHolder keeps a lease alive and knows until when the lock that it holds is safe to use.
type lockHolder struct {
	client  *clientv3.Client
	leaseID clientv3.LeaseID
	ttl     time.Duration
	// renewalSendTime is the boot-clock time at which the last acknowledged grant or renewal was sent.
	renewalSendTime atomic.Int64
	// ctx ends, with the reason as its cause, when the lock is lost or is no longer safe to use.
	ctx      context.Context
	markLost context.CancelCauseFunc

	key          string
	fencingToken int64
}

func readBootTime() time.Duration { return clock.System{}.ReadSample().Boot }

// runAsHolder acquires the lock name with value, calls run, and releases the lock.
func (o *holderOptions) runAsHolder(command *cobra.Command, name, value string, run func(*lockHolder) error) error {
	return o.runWithClient(command.Context(), func(client *clientv3.Client) error {
		sendTime := readBootTime()
		lease, err := o.grantLease(command.Context(), client, o.ttl)
		if err != nil {
			return err
		}
		h := &lockHolder{client: client, leaseID: lease.ID, ttl: time.Duration(lease.TTL) * time.Second}
		h.renewalSendTime.Store(int64(sendTime))
		// Renewals continue after a signal, while the command shuts down.
		h.ctx, h.markLost = context.WithCancelCause(context.WithoutCancel(command.Context()))
		defer o.releaseLock(command, h)
		go h.renewLease()

		waitCtx := command.Context()
		if o.waitTimeout > 0 {
			var cancel context.CancelFunc
			waitCtx, cancel = context.WithTimeout(waitCtx, o.waitTimeout)
			defer cancel()
		}
		switch err := h.acquireLock(waitCtx, name, value); {
		case err == nil:
		case errors.Is(waitCtx.Err(), context.DeadlineExceeded):
			return reportFailure(command, exitLockTimeout, "%q was not acquired within %v: `quorate locks` shows its holder", name, o.waitTimeout)
		default:
			return fmt.Errorf("acquire %q: %w", name, err)
		}
		go h.enforceDeadline()
		go h.watchKey()
		return run(h)
	})
}

func (o *holderOptions) releaseLock(command *cobra.Command, h *lockHolder) {
	isUnreachable := errors.Is(context.Cause(h.ctx), errLeaseUnconfirmed)
	h.markLost(nil)
	if isUnreachable {
		return
	}
	ctx, cancel := o.newRequestContext(context.WithoutCancel(h.ctx))
	defer cancel()
	if _, err := h.client.Revoke(ctx, h.leaseID); err != nil && !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		fmt.Fprintf(command.ErrOrStderr(), "quorate: revoke lease %x: %v; it expires within %v\n", h.leaseID, err, h.ttl)
	}
}

// acquireLock waits in the queue. An election and a lock have the same keys, and Campaign also stores a value.
func (h *lockHolder) acquireLock(ctx context.Context, name, value string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(h.ctx, func() { cancel(context.Cause(h.ctx)) })()
	election := v3electionpb.NewElectionClient(h.client.ActiveConnection())
	for {
		response, err := election.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: int64(h.leaseID), Value: []byte(value)})
		// After an outage the lease may be near its end, so success counts only with a recent renewal.
		if err == nil && !h.hasElapsed(2*renewFraction) {
			h.key, h.fencingToken = string(response.Leader.Key), response.Leader.Rev
			return nil
		}
		if err != nil && ctx.Err() == nil && !isUnavailable(err) {
			return rpctypes.Error(err)
		}
		if !sleepUnlessDone(ctx, retryInterval) {
			return context.Cause(ctx)
		}
	}
}

// hasElapsed reports whether ttlFraction of the TTL has passed since the last acknowledged renewal was sent.
func (h *lockHolder) hasElapsed(ttlFraction float64) bool {
	return readBootTime()-time.Duration(h.renewalSendTime.Load()) >= time.Duration(ttlFraction*float64(h.ttl))
}

func (h *lockHolder) renewLease() {
	// Each attempt opens a stream to the next endpoint, so a short timeout skips a frozen replica.
	// The timeout doubles after a failure, so that a slow cluster can still answer.
	initialTimeout := min(maxAttemptTimeout, h.ttl/10)
	attemptTimeout := initialTimeout
	for sleepUnlessDone(h.ctx, leasePollInterval) {
		if !h.hasElapsed(renewFraction) {
			continue
		}
		sendTime := readBootTime()
		ctx, cancel := context.WithTimeout(h.ctx, attemptTimeout)
		_, err := h.client.KeepAliveOnce(ctx, h.leaseID)
		cancel()
		switch {
		case err == nil:
			h.renewalSendTime.Store(int64(sendTime))
			attemptTimeout = initialTimeout
		case errors.Is(err, rpctypes.ErrLeaseNotFound):
			h.markLost(fmt.Errorf("lease %x expired or was revoked", h.leaseID))
		default:
			attemptTimeout = min(2*attemptTimeout, h.ttl/5)
		}
	}
}

func (h *lockHolder) enforceDeadline() {
	for sleepUnlessDone(h.ctx, leasePollInterval) {
		if h.hasElapsed(stopFraction) {
			h.markLost(errLeaseUnconfirmed)
		}
	}
}

// watchKey detects a key that was deleted while its lease lives.
func (h *lockHolder) watchKey() {
	for ; h.ctx.Err() == nil; sleepUnlessDone(h.ctx, retryInterval) {
		current, err := h.client.Get(h.ctx, h.key)
		if err != nil {
			continue
		}
		isDeleted := len(current.Kvs) == 0 || current.Kvs[0].CreateRevision != h.fencingToken
		if !isDeleted {
			for response := range h.client.Watch(h.ctx, h.key, clientv3.WithRev(current.Header.Revision+1), clientv3.WithFilterPut()) {
				if isDeleted = len(response.Events) > 0; isDeleted {
					break
				}
			}
		}
		if isDeleted {
			h.markLost(fmt.Errorf("key %q was deleted", h.key))
		}
	}
}

// sleepUnlessDone returns false if ctx ends before duration has passed.
func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
