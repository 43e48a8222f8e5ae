package mvcc

import "sync/atomic"

const tablePageLength = 128

// pagedTable is an array of pointers with one writer and lock-free readers. It grows at
// its end and shrinks at its start a page at a time, so neither copies the elements.
type pagedTable[T any] struct {
	directory atomic.Pointer[tableDirectory[T]]
}

type tablePage[T any] [tablePageLength]atomic.Pointer[T]

type tableDirectory[T any] struct {
	firstPage uint64
	pages     []*tablePage[T]
}

// getElement returns the element at index, which must have been set and not trimmed.
func (t *pagedTable[T]) getElement(index uint64) *T {
	directory := t.directory.Load()
	return directory.pages[index/tablePageLength-directory.firstPage][index%tablePageLength].Load()
}

// setElement stores element at index, which must not be below the first index that was set.
func (t *pagedTable[T]) setElement(index uint64, element *T) {
	page := index / tablePageLength
	directory := t.directory.Load()
	if directory == nil {
		directory = &tableDirectory[T]{firstPage: page}
	}
	for page-directory.firstPage >= uint64(len(directory.pages)) {
		// append writes only beyond the length that readers of older directories see.
		directory = &tableDirectory[T]{directory.firstPage, append(directory.pages, new(tablePage[T]))}
		t.directory.Store(directory)
	}
	directory.pages[page-directory.firstPage][index%tablePageLength].Store(element)
}

// trimPages removes the element at index, which must be the lowest remaining index.
func (t *pagedTable[T]) trimPages(index uint64) {
	t.setElement(index, nil)
	if (index+1)%tablePageLength == 0 {
		directory := t.directory.Load()
		t.directory.Store(&tableDirectory[T]{directory.firstPage + 1, directory.pages[1:]})
	}
}
