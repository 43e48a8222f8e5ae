package lease

import "time"

type queueEntry struct {
	// deadline is the lease's deadline when it was last queued. Renewals do not
	// update it, so it is a lower bound of lease.Deadline.
	deadline time.Duration
	lease    *Lease
}

// expiryQueue is a container/heap ordered by queued deadline, then ID.
type expiryQueue []queueEntry

func (q expiryQueue) Len() int { return len(q) }

func (q expiryQueue) Less(left, right int) bool {
	if q[left].deadline != q[right].deadline {
		return q[left].deadline < q[right].deadline
	}
	return q[left].lease.ID < q[right].lease.ID
}

func (q expiryQueue) Swap(left, right int) {
	q[left], q[right] = q[right], q[left]
	q[left].lease.queueIndex, q[right].lease.queueIndex = left, right
}

func (q *expiryQueue) Push(element any) {
	lease := element.(*Lease)
	lease.queueIndex = len(*q)
	*q = append(*q, queueEntry{deadline: lease.Deadline, lease: lease})
}

func (q *expiryQueue) Pop() any {
	lastIndex := len(*q) - 1
	lease := (*q)[lastIndex].lease
	(*q)[lastIndex] = queueEntry{}
	*q = (*q)[:lastIndex]
	return lease
}
