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

// containsRange reports whether the set covers a range in etcd's (key, end) convention.
func (s intervalSet) containsRange(key, end []byte) bool {
	index := sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].begin, key) > 0 }) - 1
	if index < 0 {
		return false
	}
	limit := s[index].end
	return limit == nil || (bytes.Compare(key, limit) < 0 && !isUnbounded(end) && bytes.Compare(end, limit) <= 0)
}
