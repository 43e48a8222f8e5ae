package coord

import "github.com/zeebo/xxh3"

// Backlog is a queue of distinct names. It is replicated state. The zero value is empty.
type Backlog struct {
	// The elements of names never change, so a Snapshot can share them.
	names    []string
	isQueued map[string]bool
	hash     uint64
}

// IsEmpty reports whether no name is queued.
func (b *Backlog) IsEmpty() bool { return len(b.names) == 0 }

// Push appends name, unless it is queued.
func (b *Backlog) Push(name []byte) {
	if b.isQueued[string(name)] {
		return
	}
	if b.isQueued == nil {
		b.isQueued = map[string]bool{}
	}
	queued := string(name)
	b.isQueued[queued] = true
	b.hash += b.hashLastLink(queued)
	b.names = append(b.names, queued)
}

// Pop removes and returns the first name, which must exist.
func (b *Backlog) Pop() []byte {
	name := b.names[0]
	b.names = b.names[1:]
	if b.IsEmpty() {
		*b = Backlog{}
		return []byte(name)
	}
	delete(b.isQueued, name)
	b.hash += hashLink("", b.names[0]) - hashLink("", name) - hashLink(name, b.names[0])
	return []byte(name)
}

func (b *Backlog) hashLastLink(name string) uint64 {
	if b.IsEmpty() {
		return hashLink("", name)
	}
	return hashLink(b.names[len(b.names)-1], name)
}

// hashLink hashes a name with its predecessor, so that the sum over a backlog depends on its order.
func hashLink(previous, name string) uint64 {
	return xxh3.HashStringSeed(name, xxh3.HashString(previous))
}
