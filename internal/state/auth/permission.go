package auth

import (
	"bytes"
	"slices"
	"sort"

	"go.etcd.io/etcd/api/v3/authpb"
)

// Permission grants access to a range in etcd's (key, end) convention.
type Permission struct {
	Type authpb.Permission_Type `json:"type"`
	Key  []byte                 `json:"key"`
	End  []byte                 `json:"end,omitempty"`
}

func (p Permission) isValid() bool {
	return len(p.Key) > 0 && (len(p.End) == 0 || isUnbounded(p.End) || bytes.Compare(p.Key, p.End) < 0)
}

func (p Permission) hasSameRange(other Permission) bool {
	return bytes.Equal(p.Key, other.Key) && bytes.Equal(p.End, other.End)
}

func isUnbounded(end []byte) bool {
	return len(end) == 1 && end[0] == 0
}

// interval is the half-open range [begin, end). A nil end is no upper bound.
type interval struct {
	begin, end []byte
}

// intervalSet is sorted, and its intervals neither overlap nor touch.
type intervalSet []interval

// buildIntervalSet returns the union of the permissions that grant access, which is READ or WRITE.
func buildIntervalSet(permissions []Permission, access authpb.Permission_Type) intervalSet {
	var intervals []interval
	for _, permission := range permissions {
		if permission.Type != access && permission.Type != authpb.Permission_READWRITE {
			continue
		}
		end := permission.End
		if len(end) == 0 {
			end = append(slices.Clip(permission.Key), 0)
		} else if isUnbounded(end) {
			end = nil
		}
		intervals = append(intervals, interval{begin: permission.Key, end: end})
	}
	return mergeIntervals(intervals)
}

// mergeIntervals reorders its argument.
func mergeIntervals(intervals []interval) intervalSet {
	slices.SortFunc(intervals, func(left, right interval) int { return bytes.Compare(left.begin, right.begin) })
	var set intervalSet
	for _, next := range intervals {
		if len(set) == 0 {
			set = append(set, next)
			continue
		}
		switch last := &set[len(set)-1]; {
		case last.end == nil:
			return set
		case bytes.Compare(next.begin, last.end) > 0:
			set = append(set, next)
		case next.end == nil || bytes.Compare(next.end, last.end) > 0:
			last.end = next.end
		}
	}
	return set
}

// findEnd returns the end of the interval that contains key.
func (s intervalSet) findEnd(key []byte) (end []byte, isFound bool) {
	index := sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].begin, key) > 0 }) - 1
	if index < 0 {
		return nil, false
	}
	return s[index].end, s[index].end == nil || bytes.Compare(key, s[index].end) < 0
}

// maxCopiedIntervals is the size above which the holders of a role share its sets. Copies
// would make the memory, and the time of a change of the role, the product of holders and permissions.
const maxCopiedIntervals = 8

// intervalUnion is the union of the sets of one user's roles.
type intervalUnion struct {
	copied intervalSet
	shared []intervalSet
}

func buildIntervalUnion(sets []intervalSet) (union intervalUnion) {
	var intervals []interval
	for _, set := range sets {
		if len(set) > maxCopiedIntervals {
			union.shared = append(union.shared, set)
		} else {
			intervals = append(intervals, set...)
		}
	}
	union.copied = mergeIntervals(intervals)
	return union
}

// containsRange reports whether the union covers a range in etcd's (key, end) convention.
func (u *intervalUnion) containsRange(key, end []byte) bool {
	for {
		limit, isFound := u.copied.findEnd(key)
		for index := 0; !isFound && index < len(u.shared); index++ {
			limit, isFound = u.shared[index].findEnd(key)
		}
		if !isFound || limit == nil || (!isUnbounded(end) && bytes.Compare(end, limit) <= 0) {
			return isFound
		}
		key = limit
	}
}
