package proxy

import (
	"bytes"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
)

func TestCommonPrefixCoversRange(t *testing.T) {
	keys := [][]byte{nil}
	for index := 0; len(keys[index]) < 3; index++ {
		for _, value := range []byte{0, 1, 2, 255} {
			keys = append(keys, append(bytes.Clone(keys[index]), value))
		}
	}
	for _, start := range keys[1:] {
		for _, end := range keys[1:] {
			for _, key := range keys[1:] {
				isInRange := bytes.Compare(start, key) <= 0 && (bytes.Compare(key, end) < 0 || bytes.Equal(end, unboundedEnd))
				if prefix := findCommonPrefix(start, end); isInRange && !bytes.HasPrefix(key, prefix) {
					t.Fatalf("key %v of the range from %v to %v lacks the prefix %v", key, start, end, prefix)
				}
			}
		}
	}
}

func TestOwnAccessHidesNoOther(t *testing.T) {
	const ownID, otherID = 1, 2
	var bucket accessBucket
	bucket.recordAccess(otherID, 10)
	bucket.recordAccess(ownID, 20)
	bucket.recordAccess(ownID, 30)
	if hasEarlier, hasLater := bucket.hasOtherAccess(ownID, 10), bucket.hasOtherAccess(ownID, 11); !hasEarlier || hasLater {
		t.Errorf("hasOtherAccess is %t since 10 and %t since 11, expected true and false", hasEarlier, hasLater)
	}
}

func TestAccessesOfOtherKeysAreNoConflictAfterFirstCheck(t *testing.T) {
	const ownID, otherID = 1, 2
	table, key := newAccessTable(), []byte("private")
	table.hasOtherAccess(key, ownID, 1)
	readKey := func(key []byte) {
		request := testutil.RequireResult(proto.Marshal(&pb.RangeRequest{Key: key}))(t)
		table.recordCall(&forwardedCall{method: rangeMethod, request: request, caller: batchrpc.Caller{ClientID: otherID}}, 10)
	}
	for index := range 10 * accessBucketCount {
		readKey(fmt.Append(nil, index))
	}
	if table.hasOtherAccess(key, ownID, 1) {
		t.Error("the reads of other keys count as a conflict")
	}
	if readKey(key); !table.hasOtherAccess(key, ownID, 1) {
		t.Error("the read of the key counts as no conflict")
	}
}
