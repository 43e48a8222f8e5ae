package feed

import (
	"math"
	"slices"
	"strings"
	"sync"

	"quorate/internal/service/watch"
	"quorate/internal/wire"
)

// A blockMask has one bit for each block of a group.
type blockMask uint16

const (
	blocksPerGroup           = 16
	allBlocks      blockMask = math.MaxUint16
)

// blockGroup lets a lagging watcher skip the consecutive blocks that lack its keys with one search, instead of one for each.
// It refers to no block, so it keeps no evicted events in memory.
type blockGroup struct {
	// keys is sorted. The first watcher that needs it builds it, once the log has the group's last block.
	keys     []groupKey
	keysOnce sync.Once
	// evictedBlocks were no longer in the log at that time, although another reader may still have them.
	evictedBlocks blockMask
}

type groupKey struct {
	key    string
	blocks blockMask
}

func (g *blockGroup) buildKeys(blocks []*block) {
	g.evictedBlocks = 1<<blocks[0].groupIndex - 1
	indexByKey := map[string]int{}
	for _, b := range blocks {
		reader := wire.NewEventReader(b.events)
		for reader.Next() {
			index, isFound := indexByKey[string(reader.Event.Key)]
			if !isFound {
				index, g.keys = len(g.keys), append(g.keys, groupKey{key: string(reader.Event.Key)})
				indexByKey[g.keys[index].key] = index
			}
			g.keys[index].blocks |= 1 << b.groupIndex
		}
		b.checkDecoding(&reader)
	}
	slices.SortFunc(g.keys, func(left, right groupKey) int { return strings.Compare(left.key, right.key) })
}

// selectGroupBlocks returns the blocks in the group of log[logIndex] that may have keys of selector.
func selectGroupBlocks(log []*block, logIndex int, selector *watch.Selector) blockMask {
	g, startIndex := log[logIndex].group, logIndex-log[logIndex].groupIndex
	if startIndex+blocksPerGroup > len(log) {
		return allBlocks
	}
	g.keysOnce.Do(func() { g.buildKeys(log[max(startIndex, 0) : startIndex+blocksPerGroup]) })
	selected := g.evictedBlocks
	index, _ := slices.BinarySearchFunc(g.keys, selector.Key, func(entry groupKey, key string) int { return strings.Compare(entry.key, key) })
	for ; index < len(g.keys) && selected != allBlocks && selector.ContainsKey([]byte(g.keys[index].key)); index++ {
		selected |= g.keys[index].blocks
	}
	return selected
}
