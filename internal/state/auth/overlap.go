package auth

import (
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
)

// SharesWritableKey reports whether a and other may both write some key. It takes one search for each range of a.
func (a Access) SharesWritableKey(other Access) bool {
	otherSets := other.listWritableSets()
	for _, set := range a.listWritableSets() {
		if slices.ContainsFunc(otherSets, set.intersectsSet) {
			return true
		}
	}
	return false
}

var allKeys = intervalSet(encodeList([]byte{0}))

func (a Access) listWritableSets() []intervalSet {
	if a.copied == "" {
		return nil
	}
	if a.IsRoot() {
		return []intervalSet{allKeys}
	}
	// This skips the result of encodePrefixes.
	remaining := a.copied
	for remaining[0] != 0 {
		remaining = remaining[2+int(remaining[0]):]
	}
	sets := []intervalSet{remaining[1:].getSet(authpb.Permission_WRITE)}
	if a.shared != nil {
		for _, shared := range *a.shared {
			sets = append(sets, shared.getSet(authpb.Permission_WRITE))
		}
	}
	return sets
}

func (s intervalSet) intersectsSet(other intervalSet) bool {
	boundCount := decodeOffset(string(s), 0)/offsetBytes - 1
	for index := 0; index < boundCount; index += 2 {
		// If other lacks the first key of the interval, nextBound is the start of its next interval.
		nextBound, isFound := other.findEnd(getListElement(string(s), index))
		if isFound || nextBound != "" && (index+1 == boundCount || nextBound < getListElement(string(s), index+1)) {
			return true
		}
	}
	return false
}
