package batchrpc

import "slices"

// queue is a FIFO that reuses its memory.
type queue[T any] struct {
	items      []T
	firstIndex int
}

func (q *queue[T]) getItems() []T { return q.items[q.firstIndex:] }

func (q *queue[T]) pushItem(item T) { q.items = append(q.items, item) }

// removePrefix removes the longest prefix that satisfies shouldRemove, and returns its length.
func (q *queue[T]) removePrefix(shouldRemove func(T) bool) (count int) {
	items := q.getItems()
	for count < len(items) && shouldRemove(items[count]) {
		count++
	}
	clear(items[:count])
	if q.firstIndex += count; q.firstIndex >= len(items)-count {
		q.items, q.firstIndex = slices.Delete(q.items, 0, q.firstIndex), 0
	}
	return count
}
