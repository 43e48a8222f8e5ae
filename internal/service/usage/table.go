// Package usage attributes requests and stored bytes to callers and key prefixes, in bounded memory.
package usage

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
)

const (
	// MaxRowCount is the number of largest rows that a report keeps for each of its measures.
	MaxRowCount = 200
	// MaxKeyBytes is the part of a key that determines its prefix.
	MaxKeyBytes = 256
)

// Grouping selects the prefix under which a key is counted.
type Grouping struct {
	// Prefix excludes all keys that do not start with it.
	Prefix []byte `json:"prefix"`
	// Depth is the number of segments that follow Prefix. Each ends with Separator.
	Depth     int  `json:"depth"`
	Separator byte `json:"separator"`
}

// Validate checks a client's values.
func (g Grouping) Validate() error {
	if g.Depth < 0 || len(g.Prefix) > MaxKeyBytes {
		return fmt.Errorf("depth is %d and the prefix has %d bytes, expected at least 0 and at most %d", g.Depth, len(g.Prefix), MaxKeyBytes)
	}
	return nil
}

// findPrefix requires that key starts with g.Prefix. An empty segment, as at the start of /a/b, does not count.
func (g Grouping) findPrefix(key []byte) []byte {
	key = key[:min(len(key), MaxKeyBytes)]
	length := len(g.Prefix)
	for depth := 0; depth < g.Depth; {
		segmentLength := bytes.IndexByte(key[length:], g.Separator)
		if segmentLength < 0 {
			break
		}
		length, depth = length+segmentLength+1, depth+min(segmentLength, 1)
	}
	return key[:length]
}

// selectLargest returns the names of the MaxRowCount rows that are largest by each of measures.
func selectLargest[Row any](rowsByName map[string]*Row, measures ...func(*Row) float64) map[string]bool {
	selected, names := map[string]bool{}, slices.Collect(maps.Keys(rowsByName))
	for _, measure := range measures {
		slices.SortFunc(names, func(left, right string) int {
			return cmp.Compare(measure(rowsByName[right]), measure(rowsByName[left]))
		})
		for _, name := range names[:min(len(names), MaxRowCount)] {
			selected[name] = true
		}
	}
	return selected
}
