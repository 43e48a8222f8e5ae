package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/platform/clock"
	"quorate/internal/service/lock/layout"
)

// ownerTimeout limits the write with which `lock --adopt` replaces the former holder's owner text.
const ownerTimeout = time.Second

// successorSuffix follows a lock's name in the key by which lock --adopt tells `lock --transfer` its lease.
const successorSuffix = "/successor"

// resourceOptions holds the flags that say what `lock` takes, and from whom.
type resourceOptions struct {
	// resource lacks its name.
	resource  client.Resource
	takesAny  bool
	adopts    bool
	transfers bool
	// bindsSuccessor ends the lease of a waiting --adopt with this process.
	bindsSuccessor bool
}

func addResourceFlags(command *cobra.Command) *resourceOptions {
	options := &resourceOptions{}
	flags := command.Flags()
	flags.BoolVar(&options.resource.IsShared, "shared", false, "exclude only the holders without --shared")
	flags.Int64Var(&options.resource.Capacity, "capacity", 0, "use each NAME as a semaphore with this many units")
	flags.Int64Var(&options.resource.Weight, "weight", 0, "with --capacity, the units to take (default 1)")
	flags.BoolVar(&options.takesAny, "any", false, "take the first NAME that is free, instead of all")
	flags.BoolVar(&options.adopts, "adopt", false, "wait for a holder with --transfer, instead of in the queue")
	flags.BoolVar(&options.transfers, "transfer", false,
		"when COMMAND has ended, pass the lock and its token to a waiting `lock --adopt`, if there is one")
	command.MarkFlagsMutuallyExclusive("shared", "capacity", "any", "adopt")
	return options
}

func (o *resourceOptions) checkFlags(command *cobra.Command) error {
	capacity := o.resource.Capacity
	weight := o.resource.Weight
	switch flags := command.Flags(); {
	case flags.Changed("capacity") && capacity < 1:
		return fmt.Errorf("--capacity is %d, expected at least 1", capacity)
	case flags.Changed("weight") && capacity == 0:
		return errors.New("--weight needs --capacity")
	case flags.Changed("weight") && (weight < 1 || weight > capacity):
		return fmt.Errorf("--weight is %d, expected 1 to the --capacity of %d", weight, capacity)
	}
	return nil
}

// acquireNames waits for names as the flags say.
func (o *resourceOptions) acquireNames(ctx context.Context, store *client.Client, names []string) (*client.Lock, error) {
	if o.adopts {
		return o.adoptLock(ctx, store, names)
	}
	if o.takesAny {
		return store.LockAny(ctx, names...)
	}
	resources := make([]client.Resource, len(names))
	for index, name := range names {
		resources[index] = o.resource
		resources[index].Name = name
	}
	return store.Acquire(ctx, resources...)
}

// adoptLock announces a lease as the successor of the first of names, and waits for a transfer of all of them.
func (o *resourceOptions) adoptLock(ctx context.Context, store *client.Client, names []string) (*client.Lock, error) {
	if slices.Contains(names, "") {
		return nil, errors.New("the name is empty")
	}
	holder, err := o.waitAsSuccessor(ctx, store, names[0]+successorSuffix)
	if err != nil {
		return nil, err
	}
	var heldNames []string
	for _, key := range holder.Keys {
		heldNames = append(heldNames, string(layout.ParseName([]byte(key))))
	}
	for _, name := range names {
		if !slices.Contains(heldNames, name) {
			err := fmt.Errorf("the holder has transferred %q, which lacks %q", heldNames, name)
			return nil, errors.Join(err, holder.Unlock())
		}
	}
	// The owner is only displayed, so a failure must not cost the lock.
	proclaimCtx, cancel := context.WithTimeout(ctx, ownerTimeout)
	defer cancel()
	_ = holder.Proclaim(proclaimCtx, store.GetOwner())
	return holder, nil
}

// waitAsSuccessor announces a new lease in key after each outage or restore that has ended the former one's session.
func (o *resourceOptions) waitAsSuccessor(ctx context.Context, store *client.Client, key string) (*client.Lock, error) {
	var leaseID clientv3.LeaseID
	attemptAdoption := func() (*client.Lock, error) {
		if leaseID != clientv3.NoLease {
			// This deletes key, and releases a lock that was transferred meanwhile.
			request := &etcdserverpb.LeaseRevokeRequest{ID: int64(leaseID)}
			_, err := etcdserverpb.NewLeaseClient(store.GetConnection()).LeaseRevoke(ctx, request)
			if err != nil && !errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound) {
				return nil, err
			}
		}
		session, err := store.NewSession(ctx)
		if err != nil {
			return nil, err
		}
		leaseID = session.GetLease()
		if o.bindsSuccessor {
			if err := session.BindToProcesses(ctx, os.Getpid()); err != nil {
				return nil, err
			}
		}
		response, err := store.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
			Then(clientv3.OpPut(key, "", clientv3.WithLease(leaseID))).Commit()
		if err != nil {
			return nil, err
		}
		if !response.Succeeded {
			return nil, fmt.Errorf("the key %q exists, so another successor already waits", key)
		}
		return session.AdoptLock(ctx)
	}
	for {
		holder, err := attemptAdoption()
		isOutage := errors.Is(err, client.ErrLeaseUnconfirmed) || errors.Is(err, rpctypes.ErrLeaseNotFound) ||
			errors.Is(err, client.ErrOutcomeUnknown) || isUnavailable(err)
		isRestore := errors.Is(err, client.ErrClusterChanged) ||
			coordinationpb.GetFailure(err).GetReason() == coordinationpb.Failure_REASON_RESTORE_DELAY
		if !isOutage && !isRestore {
			return holder, err
		}
		if !clock.SleepUnlessDone(ctx, retryInterval) {
			return nil, context.Cause(ctx)
		}
	}
}

// transferLock passes holder to the successor of the first of names that it holds, if there is one.
// The work of holder must have ended.
func (o *resourceOptions) transferLock(ctx context.Context, holder *client.Lock, names []string) error {
	name := names[0]
	if o.takesAny {
		name = holder.Name
	}
	// The deletion gives the successor to one of several holders, and lets the next successor announce itself.
	response, err := holder.Commit(ctx, clientv3.OpDelete(name+successorSuffix, clientv3.WithPrevKV()))
	if err != nil {
		return err
	}
	successors := response.Responses[0].GetResponseDeleteRange().GetPrevKvs()
	if len(successors) == 0 {
		return nil
	}
	return holder.Transfer(ctx, clientv3.LeaseID(successors[0].Lease))
}
