package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
)

const (
	// Pages are large because etcd counts all remaining keys for each of them.
	targetPageBytes = 32 << 20
	minPageKeys     = 16
	// keyOverheadBytes approximates a key's size in a response besides its key and value.
	keyOverheadBytes      = 64
	leaseQueryConcurrency = 32
)

// Importer copies the state of a running etcd.
type Importer struct {
	Client         *clientv3.Client
	RequestTimeout time.Duration
	// ReportProgress receives key counts.
	ReportProgress ProgressFunc
}

// ImportState returns the keys at the source's current revision, with their own
// revisions and versions, and the leases. It copies no history, users or roles.
func (i Importer) ImportState(ctx context.Context) (*fsm.Machine, error) {
	machine := fsm.New()
	leaseIDs := map[int64]bool{}
	revision, err := i.copyKeys(ctx, machine.GetStore(), leaseIDs)
	if err != nil {
		return nil, fmt.Errorf("copy keys: %w", err)
	}
	machine.GetStore().AdvanceRevision(revision)
	if err := i.copyLeases(ctx, machine, leaseIDs); err != nil {
		return nil, fmt.Errorf("copy leases: %w", err)
	}
	return machine, nil
}

// copyKeys adds the leases of the keys to leaseIDs.
func (i Importer) copyKeys(ctx context.Context, store *mvcc.Store, leaseIDs map[int64]bool) (revision int64, err error) {
	var copiedCount int64
	for nextKey, pageKeys := "\x00", int64(minPageKeys); ; {
		requestCtx, cancel := context.WithTimeout(ctx, i.RequestTimeout)
		page, err := i.Client.Get(requestCtx, nextKey, clientv3.WithFromKey(), clientv3.WithRev(revision), clientv3.WithLimit(pageKeys))
		cancel()
		if err != nil {
			return 0, err
		}
		if revision == 0 {
			revision = page.Header.Revision
		}
		var pageBytes int64
		for _, kv := range page.Kvs {
			store.Import(mvcc.KeyValue{
				Key: kv.Key, Value: kv.Value, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version, Lease: kv.Lease,
			})
			if kv.Lease != 0 {
				leaseIDs[kv.Lease] = true
			}
			pageBytes += int64(len(kv.Key) + len(kv.Value) + keyOverheadBytes)
		}
		i.ReportProgress(copiedCount+int64(len(page.Kvs)), copiedCount+page.Count)
		copiedCount += int64(len(page.Kvs))
		if !page.More || len(page.Kvs) == 0 {
			return revision, nil
		}
		nextKey = string(page.Kvs[len(page.Kvs)-1].Key) + "\x00"
		pageKeys = max(minPageKeys, min(2*pageKeys, pageKeys*targetPageBytes/pageBytes))
	}
}

// copyLeases grants each lease its full TTL, so that none ends early. A lease that
// ended after the keys' revision gets one second, after which its keys are deleted.
func (i Importer) copyLeases(ctx context.Context, machine *fsm.Machine, leaseIDs map[int64]bool) error {
	listCtx, cancel := context.WithTimeout(ctx, i.RequestTimeout)
	defer cancel()
	listed, err := i.Client.Leases(listCtx)
	if err != nil {
		return err
	}
	for _, lease := range listed.Leases {
		leaseIDs[int64(lease.ID)] = true
	}
	grants := make([][]byte, len(leaseIDs))
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(leaseQueryConcurrency)
	for index, id := range slices.Collect(maps.Keys(leaseIDs)) {
		queries.Go(func() error {
			requestCtx, cancel := context.WithTimeout(ctx, i.RequestTimeout)
			defer cancel()
			response, err := i.Client.TimeToLive(requestCtx, clientv3.LeaseID(id))
			if err == nil {
				grants[index], err = proto.Marshal(&pb.LeaseGrantRequest{ID: id, TTL: max(response.GrantedTTL, 1)})
			}
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return err
	}
	for _, grant := range grants {
		var result fsm.Result
		if machine.Apply(fsm.AppendCommand(nil, fsm.KindLeaseGrant, auth.Identity{}, grant), &result); result.Err != nil {
			return result.Err
		}
	}
	return nil
}
