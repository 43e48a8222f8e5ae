package mvcc

import (
	"slices"
	"sync/atomic"
)

// sharedTable is an array with one writer and lock-free readers, which grows at its end and shrinks at its start. It is flat, because each
// level of pointers is a cache miss in every lookup. Elements are not atomic: a reader must learn of an index through
// an atomic store that follows setElement, and an element may change only while no reader can have its index.
type sharedTable[T any] struct {
	window atomic.Pointer[tableWindow[T]]
	// minIndex follows the last trimmed element. Only the writer accesses it.
	minIndex uint64
}

type tableWindow[T any] struct {
	firstIndex uint64
	elements   []T
}

// getElement returns the element at index, which must not be trimmed or above the highest that was set.
func (t *sharedTable[T]) getElement(index uint64) T {
	window := t.window.Load()
	return window.elements[index-window.firstIndex]
}

// setElement stores element at index, which must not be below the first index that was set.
func (t *sharedTable[T]) setElement(index uint64, element T) {
	window := t.window.Load()
	if window == nil {
		window, t.minIndex = &tableWindow[T]{firstIndex: index}, index
	}
	if index-window.firstIndex >= uint64(len(window.elements)) {
		retained := window.elements[t.minIndex-window.firstIndex:]
		window = &tableWindow[T]{t.minIndex, make([]T, 2*(index+1-t.minIndex))}
		copy(window.elements, retained)
		t.window.Store(window)
	}
	window.elements[index-window.firstIndex] = element
}

// replaceElements sets the elements at indexes, which readers may have, to the results of getElement. It copies the table.
func (t *sharedTable[T]) replaceElements(indexes []uint64, getElement func() T) {
	window := *t.window.Load()
	window.elements = slices.Clone(window.elements)
	for _, index := range indexes {
		window.elements[index-window.firstIndex] = getElement()
	}
	t.window.Store(&window)
}

// trimElement removes the element at index, which must be the lowest remaining index.
func (t *sharedTable[T]) trimElement(index uint64) {
	var zero T
	t.setElement(index, zero)
	t.minIndex = index + 1
}
