package lease

import (
	"time"

	"github.com/google/btree"
)

// unrenewableEntry is the position of a lease with FlagUnrenewable, whose deadline is constant.
type unrenewableEntry struct {
	deadline time.Duration
	id       int64
}

func newUnrenewableIndex() *btree.BTreeG[unrenewableEntry] {
	const treeDegree = 16
	return btree.NewG(treeDegree, func(left, right unrenewableEntry) bool {
		return left.deadline < right.deadline || (left.deadline == right.deadline && left.id < right.id)
	})
}

// GetEarliestUnrenewable returns the first unrenewable lease in (deadline, ID) order.
func (t *Table) GetEarliestUnrenewable() (id int64, deadline time.Duration, isFound bool) {
	first, isFound := t.unrenewable.Min()
	return first.id, first.deadline, isFound
}
