package auth

import (
	"bytes"
	"encoding/binary"
	"slices"

	"quorate/internal/kv"

	"go.etcd.io/etcd/api/v3/authpb"
)

// Permission grants access to a range in etcd's (key, end) convention.
type Permission struct {
	Type authpb.Permission_Type `json:"type"`
	Key  []byte                 `json:"key"`
	End  []byte                 `json:"end,omitempty"`
}

func (p Permission) isValid() bool {
	return len(p.Key) > 0 && (len(p.End) == 0 || kv.IsUnbounded(p.End) || bytes.Compare(p.Key, p.End) < 0)
}

func (p Permission) hasSameRange(other Permission) bool {
	return bytes.Equal(p.Key, other.Key) && bytes.Equal(p.End, other.End)
}

// interval is the half-open range [begin, end). A nil end is no upper bound.
type interval struct {
	begin, end []byte
}

// mergeIntervals returns the union of the permissions that grant access, as sorted intervals that neither overlap nor touch.
func mergeIntervals(permissions []Permission, access authpb.Permission_Type) []interval {
	var intervals []interval
	for _, permission := range permissions {
		if permission.Type != access && permission.Type != authpb.Permission_READWRITE {
			continue
		}
		end := permission.End
		switch {
		case len(end) == 0:
			end = append(slices.Clip(permission.Key), 0)
		case kv.IsUnbounded(end):
			end = nil
		case bytes.Compare(end, permission.Key) <= 0:
			continue // An import can contain empty ranges, whose bounds would not ascend.
		}
		intervals = append(intervals, interval{begin: permission.Key, end: end})
	}
	slices.SortFunc(intervals, func(left, right interval) int { return bytes.Compare(left.begin, right.begin) })
	var set []interval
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

// intervalSet is the list of the ascending bounds at which access alternately begins and ends.
type intervalSet string

const offsetBytes = 4

// buildIntervalSet returns the union of the permissions that grant access, which is READ or WRITE.
func buildIntervalSet(permissions []Permission, access authpb.Permission_Type) intervalSet {
	var bounds [][]byte
	for _, merged := range mergeIntervals(permissions, access) {
		if bounds = append(bounds, merged.begin); merged.end != nil {
			bounds = append(bounds, merged.end)
		}
	}
	return intervalSet(encodeList(bounds...))
}

// encodeList returns a list without pointers, so that a check has few cache misses:
//
//	the offset of each element and of the end (offsetBytes each, little endian) | the elements
func encodeList(elements ...[]byte) string {
	offset := offsetBytes * (len(elements) + 1)
	offsets := binary.LittleEndian.AppendUint32(nil, uint32(offset))
	for _, element := range elements {
		offset += len(element)
		offsets = binary.LittleEndian.AppendUint32(offsets, uint32(offset))
	}
	return string(offsets) + string(slices.Concat(elements...))
}

func decodeOffset(list string, index int) int {
	return int(binary.LittleEndian.Uint32([]byte(list[offsetBytes*index:][:offsetBytes])))
}

func getListElement(list string, index int) string {
	return list[decodeOffset(list, index):decodeOffset(list, index+1)]
}

// findEnd returns the end of the interval that contains key, or "" if that has no end.
func (s intervalSet) findEnd(key string) (end string, isFound bool) {
	// low becomes the index of the first bound above key.
	low, high := 0, decodeOffset(string(s), 0)/offsetBytes-1
	for low < high {
		middle := (low + high) / 2
		if bound := getListElement(string(s), middle); bound <= key {
			low = middle + 1
		} else {
			high, end = middle, bound
		}
	}
	return end, low%2 == 1
}
