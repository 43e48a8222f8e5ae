package reactor

// priorityQueue is a binary min-heap. container/heap would allocate for each element.
type priorityQueue[Value any] []queueEntry[Value]

type queueEntry[Value any] struct {
	key   int64
	value Value
}

func (q *priorityQueue[Value]) pushEntry(key int64, value Value) {
	*q = append(*q, queueEntry[Value]{})
	entries := *q
	index := len(entries) - 1
	for ; index > 0 && entries[(index-1)/2].key > key; index = (index - 1) / 2 {
		entries[index] = entries[(index-1)/2]
	}
	entries[index] = queueEntry[Value]{key, value}
}

// popEntry removes an entry with the lowest key. The queue must not be empty.
func (q *priorityQueue[Value]) popEntry() queueEntry[Value] {
	entries, length := *q, len(*q)-1
	first, last, index := entries[0], entries[length], 0
	for child := 1; child < length; child = 2*index + 1 {
		if child+1 < length && entries[child+1].key < entries[child].key {
			child++
		}
		if entries[child].key >= last.key {
			break
		}
		entries[index], index = entries[child], child
	}
	entries[index] = last
	entries[length] = queueEntry[Value]{}
	*q = entries[:length]
	return first
}
