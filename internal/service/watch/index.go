package watch

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// unboundedEnd is the range end that means "no upper bound". An empty end means one key.
const unboundedEnd = "\x00"

// rangeIndex finds the groups whose range contains a key: single keys through a
// hash table, and intervals through a treap that stores each subtree's largest end.
type rangeIndex struct {
	singleKeys keyTable
	root       *intervalNode
	uncovered  uncoveredRange
}

type intervalNode struct {
	key, end string
	// maxEnd is the largest end in this subtree.
	maxEnd      string
	priority    uint32
	left, right *intervalNode
	// groups differ in their options. It is never empty.
	groups []*group
}

func (x *rangeIndex) isEmpty() bool {
	return x.root == nil && x.singleKeys.groupCount == 0
}

func (x *rangeIndex) insertGroup(inserted *group) {
	if inserted.End == "" {
		x.singleKeys.insertGroup(inserted)
	} else {
		x.root, x.uncovered = x.root.insertGroup(inserted), uncoveredRange{}
	}
}

func (x *rangeIndex) removeGroup(removed *group) {
	if removed.End == "" {
		x.singleKeys.removeGroup(removed)
	} else {
		x.root = x.root.removeGroup(removed)
	}
}

// appendMatches appends the groups whose range contains key.
func (x *rangeIndex) appendMatches(matches []*group, key []byte) []*group {
	offset := len(matches)
	matches = x.singleKeys.appendMatches(matches, key)
	// Watched single keys, such as locks, often lie outside all intervals, which isInInterval then knows without a search.
	if len(matches) > offset && !x.isInInterval(key) {
		return matches
	}
	return x.root.appendMatches(matches, key)
}

// appendOverlaps appends the groups whose range overlaps the given one. For an interval it inspects every single-key group.
func (x *rangeIndex) appendOverlaps(matches []*group, key, end []byte) []*group {
	if len(end) == 0 {
		return x.appendMatches(matches, key)
	}
	offset := len(matches)
	matches = x.singleKeys.appendOverlaps(matches, key, end)
	// The order of the table is random, and a simulation must be repeatable.
	slices.SortFunc(matches[offset:], func(left, right *group) int { return cmp.Compare(left.number, right.number) })
	return x.root.appendOverlaps(matches, key, end, math.MaxInt)
}

// listIntervals returns the intervals that overlap the range, but may stop at maxCount.
func (x *rangeIndex) listIntervals(key, end []byte, maxCount int) []*group {
	return x.root.appendOverlaps(nil, key, []byte(getExclusiveEnd(key, end)), maxCount)
}

// getExclusiveEnd replaces the empty end of a single key.
func getExclusiveEnd(key, end []byte) string {
	if len(end) == 0 {
		return string(key) + "\x00"
	}
	return string(end)
}

// appendOverlaps may stop once matches has maxCount elements.
func (n *intervalNode) appendOverlaps(matches []*group, key, end []byte, maxCount int) []*group {
	for ; n != nil && len(matches) < maxCount && isBelowEnd(key, n.maxEnd); n = n.right {
		if matches = n.left.appendOverlaps(matches, key, end, maxCount); !isBelowEnd([]byte(n.key), string(end)) {
			break
		}
		if isBelowEnd(key, n.end) {
			matches = append(matches, n.groups...)
		}
	}
	return matches
}

func (n *intervalNode) appendMatches(matches []*group, key []byte) []*group {
	for n != nil && isBelowEnd(key, n.maxEnd) {
		if string(key) < n.key {
			n = n.left
			continue
		}
		matches = n.left.appendMatches(matches, key)
		if isBelowEnd(key, n.end) {
			matches = append(matches, n.groups...)
		}
		n = n.right
	}
	return matches
}

func (n *intervalNode) insertGroup(inserted *group) *intervalNode {
	if n == nil {
		return &intervalNode{key: inserted.Key, end: inserted.End, maxEnd: inserted.End, priority: rand.Uint32(), groups: []*group{inserted}}
	}
	switch order := n.compareGroup(inserted); {
	case order == 0:
		n.groups = append(n.groups, inserted)
	case order < 0:
		n.left = n.left.insertGroup(inserted)
		if child := n.left; child.priority > n.priority {
			n.left = child.right
			child.right, n = n.updateMaxEnd(), child
		}
	default:
		n.right = n.right.insertGroup(inserted)
		if child := n.right; child.priority > n.priority {
			n.right = child.left
			child.left, n = n.updateMaxEnd(), child
		}
	}
	return n.updateMaxEnd()
}

func (n *intervalNode) removeGroup(removed *group) *intervalNode {
	switch order := n.compareGroup(removed); {
	case order == 0:
		if n.groups = deleteGroup(n.groups, removed); len(n.groups) == 0 {
			return joinSubtrees(n.left, n.right)
		}
	case order < 0:
		n.left = n.left.removeGroup(removed)
	default:
		n.right = n.right.removeGroup(removed)
	}
	return n.updateMaxEnd()
}

// pruneOverlaps removes the groups without live watchers whose interval overlaps the range, which must have an end.
func (n *intervalNode) pruneOverlaps(key []byte, end string) *intervalNode {
	if n == nil || !isBelowEnd(key, n.maxEnd) {
		return n
	}
	if n.left = n.left.pruneOverlaps(key, end); end == unboundedEnd || n.key < end {
		n.right = n.right.pruneOverlaps(key, end)
		if n.groups = slices.DeleteFunc(n.groups, func(g *group) bool { return len(g.liveWatchers) == 0 }); len(n.groups) == 0 {
			return joinSubtrees(n.left, n.right)
		}
	}
	return n.updateMaxEnd()
}

// joinSubtrees requires that every interval of left sorts before every interval of right.
func joinSubtrees(left, right *intervalNode) *intervalNode {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.priority > right.priority:
		left.right = joinSubtrees(left.right, right)
		return left.updateMaxEnd()
	default:
		right.left = joinSubtrees(left, right.left)
		return right.updateMaxEnd()
	}
}

// compareGroup is negative if other's interval sorts before the node's.
func (n *intervalNode) compareGroup(other *group) int {
	return cmp.Or(strings.Compare(other.Key, n.key), strings.Compare(other.End, n.end))
}

func (n *intervalNode) updateMaxEnd() *intervalNode {
	n.maxEnd = n.end
	for _, child := range [...]*intervalNode{n.left, n.right} {
		if child != nil {
			n.maxEnd = getLargerEnd(n.maxEnd, child.maxEnd)
		}
	}
	return n
}

func getLargerEnd(first, second string) string {
	if first == unboundedEnd || second == unboundedEnd {
		return unboundedEnd
	}
	return max(first, second)
}

func isBelowEnd(key []byte, end string) bool {
	return end == unboundedEnd || string(key) < end
}

func deleteGroup(groups []*group, removed *group) []*group {
	return slices.DeleteFunc(groups, func(candidate *group) bool { return candidate == removed })
}
