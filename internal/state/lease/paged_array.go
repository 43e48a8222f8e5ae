package lease

import (
	"slices"

	"quorate/internal/platform/cacheline"
)

const pageLength = 256

// pagedArray is an array that grows without copying its elements, and whose pages are copied on write after sharePages.
type pagedArray[Element any] struct {
	pages    []*[pageLength]Element
	isShared []bool
	length   uint32
}

// getElement returns an element for reading. An array that is never shared may also be written through it.
func (a *pagedArray[Element]) getElement(index uint32) *Element {
	return &cacheline.RequireNonNil(a.pages[index/pageLength])[index%pageLength]
}

func (a *pagedArray[Element]) getWritableElement(index uint32) *Element {
	if pageIndex := index / pageLength; a.isShared[pageIndex] {
		a.pages[pageIndex], a.isShared[pageIndex] = new(*a.pages[pageIndex]), false
	}
	return a.getElement(index)
}

func (a *pagedArray[Element]) appendElement(element Element) (index uint32) {
	if int(a.length) == len(a.pages)*pageLength {
		a.pages, a.isShared = append(a.pages, new([pageLength]Element)), append(a.isShared, false)
	}
	*a.getWritableElement(a.length) = element
	a.length++
	return a.length - 1
}

func (a *pagedArray[Element]) removeLast() Element {
	a.length--
	return *a.getElement(a.length)
}

// sharePages returns a read-only copy.
func (a *pagedArray[Element]) sharePages() pagedArray[Element] {
	for index := range a.isShared {
		a.isShared[index] = true
	}
	return pagedArray[Element]{pages: slices.Clone(a.pages), length: a.length}
}
