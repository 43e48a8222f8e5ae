package coord

// These are the bytes of memory besides keys and names. They include the unused capacity of maps, lists and trees, and
// what the loading of an image holds beside the table.
const (
	// contenderBytes covers a Contender and its entries in the lists of its name and its lease.
	contenderBytes = 352
	// nameBytes covers a queue, and leaseListBytes an element of Table.byLease.
	nameBytes      = 224
	leaseListBytes = 64
	// memberBytes covers an element of Group.Members, and groupBytes the rest of a Group.
	memberBytes = 128
	groupBytes  = 96
)

// getBytes counts the key and the user twice, because an image has them too.
func (c *Contender) getBytes() int64 { return contenderBytes + 2*int64(len(c.Key)+len(c.User)) }

// getBytes counts each key once, for an image. A member shares it with its contender.
func (g *Group) getBytes() int64 {
	byteCount := groupBytes + memberBytes*int64(len(g.Members))
	for _, member := range g.Members {
		byteCount += int64(len(member.Key))
	}
	return byteCount
}

// GetBytes estimates the memory of the table. It differs between replicas during a range delete.
func (t *Table) GetBytes() int64 {
	leaseListCount := t.byLease.GetLength()
	if t.emptyList != nil {
		leaseListCount--
	}
	// The limit of the sets counts neither their image nor their caches.
	setBytes := 2 * int64(t.NameSets.memoryBytes)
	return t.contenderBytes + nameBytes*int64(t.queues.GetLength()) + leaseListBytes*int64(leaseListCount) +
		t.Groups.byteCount + setBytes
}
