package proxy

import (
	"bytes"
	"testing"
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
