package budget

// FairQueue holds the waiting work of clients, and returns it in round-robin order at each level of their paths.
// The items of one client keep their order. The zero value is empty. It is not safe for concurrent use.
type FairQueue[Item any] struct {
	// A node of the tree has either items or subqueues.
	items []Item
	// ids lists the keys of subqueues, the next one to be served first.
	ids       []uint64
	subqueues map[uint64]*FairQueue[Item]
}

// IsEmpty reports whether q has no item.
func (q *FairQueue[Item]) IsEmpty() bool { return len(q.items)+len(q.ids) == 0 }

// AddItem puts item behind the others of client.
func (q *FairQueue[Item]) AddItem(client ClientPath, item Item) {
	node := q
	for _, id := range client {
		if node.subqueues == nil {
			node.subqueues = map[uint64]*FairQueue[Item]{}
		}
		if node.subqueues[id] == nil {
			node.subqueues[id] = new(FairQueue[Item])
			node.ids = append(node.ids, id)
		}
		node = node.subqueues[id]
	}
	node.items = append(node.items, item)
}

// TakeItem removes and returns the first item of the next client. q must not be empty.
func (q *FairQueue[Item]) TakeItem() Item {
	if len(q.items) > 0 {
		item := q.items[0]
		clear(q.items[:1])
		q.items = q.items[1:]
		return item
	}
	id := q.ids[0]
	q.ids = q.ids[1:]
	item := q.subqueues[id].TakeItem()
	if q.subqueues[id].IsEmpty() {
		delete(q.subqueues, id)
	} else {
		q.ids = append(q.ids, id)
	}
	return item
}
