package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/service/admin"
	"quorate/internal/state/fsm"
	"quorate/internal/wire"
)

// fencesVariable holds the fences of all enclosing `lock` commands in JSON, outermost first.
const fencesVariable = environmentPrefix + "HELD_LOCKS"

var errFenceLost = errors.New("is not held with fencing token")

// fence is the condition under which a process may write for a lock.
type fence struct {
	Key       []byte `json:"key"`
	Token     int64  `json:"token"`
	ClusterID uint64 `json:"cluster_id,string"`
	// Lease is set for the first key of a lock. A transfer keeps the token, but `lock` uses a lease for only one tenure.
	Lease int64 `json:"lease,string,omitempty"`
}

// buildComparisons returns one condition for each of fences. That of a key with a Lease is its lease, and its token is
// compared too while the default limit of a transaction leaves room beside otherCount comparisons.
func buildComparisons(fences []fence, otherCount int) (comparisons []clientv3.Cmp) {
	spareCount := wire.MaxTxnOperations - otherCount - len(fences)
	for _, held := range fences {
		key := string(held.Key)
		if held.Lease != 0 {
			comparisons = append(comparisons, clientv3.Compare(clientv3.LeaseValue(key), "=", held.Lease))
			spareCount--
		}
		if held.Lease == 0 || spareCount >= 0 {
			comparisons = append(comparisons, clientv3.Compare(clientv3.CreateRevision(key), "=", held.Token))
		}
	}
	return comparisons
}

// fenceOptions holds the arguments of listFences, which a `lock` command passes on in the environment.
type fenceOptions struct {
	lockKey      string
	fencingToken int64
	lockLease    string
}

func (o *fenceOptions) addFenceFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.lockKey, "lock-key", "", "write only while this lock key is held with --fencing-token")
	command.Flags().Int64Var(&o.fencingToken, "fencing-token", 0, "create revision of --lock-key")
	command.Flags().StringVar(&o.lockLease, "lock-lease", "", "lease of --lock-key in hexadecimal, which a transfer changes")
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
	for _, key := range holder.Keys {
		fences = append(fences, fence{Key: []byte(key), Token: holder.Token, ClusterID: response.Header.ClusterId})
	}
	fences[len(fences)-len(holder.Keys)].Lease = int64(holder.GetLease())
	encodedFences, err := json.Marshal(fences)
	return append(os.Environ(),
		environmentPrefix+"FENCING_TOKEN="+strconv.FormatInt(holder.Token, 10),
		environmentPrefix+"TENURE="+strconv.FormatInt(holder.Tenure, 10),
		environmentPrefix+"LOCK_NAME="+holder.Name,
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
func (o *fenceOptions) listFences() ([]fence, error) {
	lockKey, token := o.lockKey, o.fencingToken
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
	named := fence{Key: []byte(lockKey), Token: token}
	// The lease that an enclosing `lock` passes on is not that of another key.
	isInherited := slices.ContainsFunc(fences, func(held fence) bool { return formatLease(held.Lease) == o.lockLease })
	if o.lockLease != "" && !isInherited && err == nil {
		named.Lease, err = parseLease("--lock-lease", o.lockLease)
	}
	return append(fences, named), err
}

// selectFences returns the fences of the cluster of store, because a transaction cannot compare the keys of another.
// Those of its ancestors apply too, and fail: the restore has ended their locks.
// A fence that only flags name has no ClusterID, and applies in every cluster. If none applies, all are returned, and fail.
func selectFences(ctx context.Context, store *client.Client, fences []fence) ([]fence, error) {
	if !slices.ContainsFunc(fences, func(held fence) bool { return held.ClusterID != fences[0].ClusterID }) {
		return fences, nil
	}
	clusterIDs, err := store.ListClusterIDs(ctx)
	if err != nil {
		return nil, err
	}
	isForeign := func(held fence) bool { return held.ClusterID != 0 && !slices.Contains(clusterIDs, held.ClusterID) }
	if selected := slices.DeleteFunc(slices.Clone(fences), isForeign); len(selected) > 0 {
		return selected, nil
	}
	return fences, nil
}

// endsGroupsAtomically reports whether the cluster of store deletes all keys of a group in one revision.
func endsGroupsAtomically(ctx context.Context, store *client.Client) bool {
	info, err := admin.DescribeVersionMethod.SendRequest(ctx, store.GetConnection(), admin.VersionRequest{})
	return err == nil && info.ClusterVersion >= fsm.VersionTenures
}

// omitLaterMembers keeps the first fence of each group of buildHolderEnvironment.
func omitLaterMembers(fences []fence) (kept []fence) {
	var first fence
	for _, held := range fences {
		if held.Lease == 0 && first.Lease != 0 && held.Token == first.Token && held.ClusterID == first.ClusterID {
			continue
		}
		first = held
		kept = append(kept, held)
	}
	return kept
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
	if len(fences)+max(len(comparisons), len(reads)) > wire.MaxTxnOperations && endsGroupsAtomically(ctx, store) {
		fences = omitLaterMembers(fences)
	}
	allComparisons := slices.Concat(comparisons, buildComparisons(fences, len(comparisons)))
	allReads := slices.Clone(reads)
	for _, held := range fences {
		allReads = append(allReads, clientv3.OpGet(string(held.Key), clientv3.WithKeysOnly()))
	}
	response, err := store.Txn(ctx).If(allComparisons...).Then(operation).Else(allReads...).Commit()
	if errors.Is(err, rpctypes.ErrTooManyOps) {
		return nil, fmt.Errorf("%w: the write needs %d comparisons, %d of them for locks: "+
			"hold fewer locks, or raise the cluster's --max-txn-ops", err, len(allComparisons), len(allComparisons)-len(comparisons))
	}
	if err != nil || response.Succeeded {
		return response, err
	}
	for index, held := range fences {
		keyValues := response.Responses[len(reads)+index].GetResponseRange().GetKvs()
		if len(keyValues) == 0 || keyValues[0].CreateRevision != held.Token {
			return nil, fmt.Errorf("lock key %q %w %d", held.Key, errFenceLost, held.Token)
		}
		if held.Lease != 0 && keyValues[0].Lease != held.Lease {
			return nil, fmt.Errorf("lock key %q %w %d and lease %s, as after a transfer",
				held.Key, errFenceLost, held.Token, formatLease(held.Lease))
		}
	}
	return response, nil
}
