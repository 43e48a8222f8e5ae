package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/service/lock/layout"
)

// fencesVariable holds the fences of all enclosing `lock` commands in JSON, outermost first.
const fencesVariable = environmentPrefix + "HELD_LOCKS"

// fencePollInterval is the interval between the attempts of a write that waits for a holder to restore its guard.
const fencePollInterval = 20 * time.Millisecond

var errFenceLost = errors.New("is not held with fencing token")

// fence is the condition under which a process may write for a lock.
type fence struct {
	Key       []byte `json:"key"`
	Token     int64  `json:"token"`
	ClusterID uint64 `json:"cluster_id,string"`
	// CheckedRevision is a revision up to which the holder has seen no try-lock. Those are excluded while the key NAME
	// of that revision exists. It is 0 for a lock that only flags name, whose holder need not exclude try-locks.
	CheckedRevision int64 `json:"checked_revision"`
}

func (f fence) getName() string { return string(layout.ParseName(f.Key)) }

func (f fence) listComparisons() []clientv3.Cmp {
	comparisons := []clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(string(f.Key)), "=", f.Token)}
	if f.CheckedRevision != 0 {
		guardRevision := clientv3.CreateRevision(f.getName())
		comparisons = append(comparisons, clientv3.Compare(guardRevision, ">", 0), clientv3.Compare(guardRevision, "<", f.CheckedRevision+1))
	}
	return comparisons
}

// listMarkerReads returns nothing for a lock that only flags name, whose writer may be permitted to read Key alone.
func (f fence) listMarkerReads() []clientv3.Op {
	if f.CheckedRevision == 0 {
		return nil
	}
	return []clientv3.Op{clientv3.OpGet(string(f.Key) + layout.CheckMarkerSuffix)}
}

func readInheritedFences() (fences []fence, err error) {
	if value := os.Getenv(fencesVariable); value != "" {
		if err := json.Unmarshal([]byte(value), &fences); err != nil {
			return nil, fmt.Errorf("environment variable %s: %w", fencesVariable, err)
		}
	}
	return fences, nil
}

// buildHolderEnvironment returns the environment of the command of holder.
func buildHolderEnvironment(ctx context.Context, holder *client.Lock) ([]string, error) {
	fences, err := readInheritedFences()
	if err != nil {
		return nil, err
	}
	response, err := confirmHolder(ctx, holder)
	if err != nil {
		return nil, err
	}
	fences = append(fences, fence{Key: []byte(holder.Key), Token: holder.Token, ClusterID: response.Header.ClusterId, CheckedRevision: response.Header.Revision})
	encodedFences, err := json.Marshal(fences)
	return append(os.Environ(),
		environmentPrefix+"FENCING_TOKEN="+strconv.FormatInt(holder.Token, 10),
		environmentPrefix+"LOCK_KEY="+holder.Key,
		environmentPrefix+"LOCK_LEASE="+formatLease(int64(holder.GetLease())),
		fencesVariable+"="+string(encodedFences)), err
}

// confirmHolder proves by a read that holder has held its lock since the grant. It tries until ctx or the lock ends.
func confirmHolder(ctx context.Context, holder *client.Lock) (*clientv3.TxnResponse, error) {
	holderCtx, cancel := context.WithCancel(holder.Context())
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	return holder.Commit(holderCtx)
}

// listFences returns the fence of --lock-key and --fencing-token, and those of all enclosing `lock` commands.
func listFences(lockKey string, token int64) ([]fence, error) {
	if (lockKey != "") != (token > 0) {
		return nil, errors.New("--lock-key and a positive --fencing-token must be given together")
	}
	if lockKey == "" {
		return nil, nil
	}
	fences, err := readInheritedFences()
	if slices.ContainsFunc(fences, func(held fence) bool { return string(held.Key) == lockKey && held.Token == token }) {
		return fences, nil
	}
	return append(fences, fence{Key: []byte(lockKey), Token: token}), err
}

// selectFences returns the fences of the cluster of store, because a transaction cannot compare the keys of another.
// A fence that only flags name has no ClusterID, and applies in every cluster. If none applies, all are returned, and fail.
func selectFences(ctx context.Context, store *client.Client, fences []fence) ([]fence, error) {
	if !slices.ContainsFunc(fences, func(held fence) bool { return held.ClusterID != fences[0].ClusterID }) {
		return fences, nil
	}
	// An empty transaction needs no permission.
	response, err := store.Txn(ctx).Commit()
	if err != nil {
		return nil, err
	}
	isForeign := func(held fence) bool { return held.ClusterID != response.Header.ClusterId && held.ClusterID != 0 }
	if selected := slices.DeleteFunc(slices.Clone(fences), isForeign); len(selected) > 0 {
		return selected, nil
	}
	return fences, nil
}

// commitFenced applies operation if comparisons hold, and those of allFences that belong to the cluster of store.
// If only comparisons fail, the response starts with the results of reads.
func commitFenced(
	ctx context.Context, store *client.Client, allFences []fence, comparisons []clientv3.Cmp, operation clientv3.Op, reads []clientv3.Op,
) (*clientv3.TxnResponse, error) {
	fences, err := selectFences(ctx, store, allFences)
	if err != nil {
		return nil, err
	}
	for {
		allComparisons, allReads := slices.Clone(comparisons), slices.Clone(reads)
		for _, held := range fences {
			allComparisons = append(allComparisons, held.listComparisons()...)
			allReads = append(allReads, clientv3.OpGet(string(held.Key)), clientv3.OpTxn(held.listComparisons(), nil, held.listMarkerReads()))
		}
		response, err := store.Txn(ctx).If(allComparisons...).Then(operation).Else(allReads...).Commit()
		if err != nil || response.Succeeded {
			return response, err
		}
		unguarded, err := updateFences(fences, response.Responses[len(reads):])
		if err != nil || unguarded == nil {
			return response, err
		}
		select {
		case <-time.After(fencePollInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("nothing written: the key %q was deleted, and `quorate lock` has not restored it, so a try-lock may have been granted", unguarded.getName())
		}
	}
}

// updateFences takes two results for each fence: its key, and whether it held. It returns a fence whose key NAME was deleted, or nil.
// The holder then restores that key, and writes its check marker unless a try-lock was first.
func updateFences(fences []fence, results []*etcdserverpb.ResponseOp) (unguarded *fence, err error) {
	for index := range fences {
		held, keyValues := &fences[index], results[2*index].GetResponseRange().GetKvs()
		if len(keyValues) == 0 || keyValues[0].CreateRevision != held.Token {
			return nil, fmt.Errorf("lock key %q %w %d", held.Key, errFenceLost, held.Token)
		}
		if result := results[2*index+1].GetResponseTxn(); !result.GetSucceeded() {
			unguarded = held
			for _, marker := range result.Responses[0].GetResponseRange().GetKvs() {
				held.CheckedRevision = max(held.CheckedRevision, marker.ModRevision)
			}
		}
	}
	return unguarded, nil
}
