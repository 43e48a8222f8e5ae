package client

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"quorate/api/coordinationpb"
)

// maxInlineNameCount is the size of the largest set whose names are sent before the cluster asks for them.
const maxInlineNameCount = 32

// LockAny waits for any one lock among names, behind the earlier calls for the same names and behind the callers of
// Lock. Name tells which it took. ctx limits only the wait.
func (c *Client) LockAny(ctx context.Context, names ...string) (*Lock, error) {
	return c.acquireAny(ctx, names, true)
}

// TryLockAny returns ErrLocked instead of waiting.
func (c *Client) TryLockAny(ctx context.Context, names ...string) (*Lock, error) {
	return c.acquireAny(ctx, names, false)
}

// acquireAny keeps no copy of names, because thousands of calls may wait for one large set.
func (c *Client) acquireAny(ctx context.Context, names []string, shouldWait bool) (*Lock, error) {
	if len(names) == 0 || slices.Contains(names, "") {
		return nil, errEmptyName
	}
	lowestName := slices.Min(names)
	if lowestName == slices.Max(names) {
		// etcd's mutex waits for every key under NAME/, so it and the waiter of this set would wait for each other.
		return c.acquireResources(ctx, []Resource{{Name: lowestName}}, c.owner, shouldWait)
	}
	setID := hashNameSet(names)
	waiterName := fmt.Sprintf("%s/any-%x", lowestName, setID[:16])
	send := func(
		ctx context.Context, stub coordinationpb.CoordinationClient, leaseID int64, epoch uint64,
	) (enrollment, error) {
		request := &coordinationpb.AcquireAnyRequest{
			SetId: setID, Lease: leaseID, Epoch: epoch, Value: []byte(c.owner), OnlyIfFree: !shouldWait,
			ChecksLossRevision: true,
		}
		response, err := sendAcquireAny(ctx, stub, request, names)
		return enrollment{
			revision: response.GetHeader().GetRevision(), contender: response.GetContender(),
			grant: grantDetails{holder: response.GetHolder()},
		}, err
	}
	return c.acquireLock(ctx, acquisition{
		names: []string{waiterName}, form: formAnyWaiter, shouldWait: shouldWait, send: send,
	}, nil)
}

// sendAcquireAny replaces the SetId of request by names if they are few, or unknown to the cluster.
func sendAcquireAny(
	ctx context.Context, stub coordinationpb.CoordinationClient, request *coordinationpb.AcquireAnyRequest,
	names []string,
) (*coordinationpb.AcquireAnyResponse, error) {
	if len(names) > maxInlineNameCount {
		response, err := stub.AcquireAny(ctx, request)
		if !hasReason(err, coordinationpb.Failure_REASON_UNKNOWN_NAME_SET) {
			return response, err
		}
	}
	request.SetId = nil
	for _, name := range names {
		request.Names = append(request.Names, []byte(name))
	}
	return stub.AcquireAny(ctx, request)
}

// hashNameSet returns the set_id of AcquireAnyRequest.
func hashNameSet(names []string) []byte {
	hash := sha256.New()
	var encoded []byte
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		encoded = append(binary.BigEndian.AppendUint32(encoded[:0], uint32(len(name))), name...)
		hash.Write(encoded)
	}
	return hash.Sum(nil)
}
