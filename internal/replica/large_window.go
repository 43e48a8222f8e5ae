package replica

import "time"

const (
	minLargeWindowBytes = 1 << 20
	maxLargeWindowBytes = 6 << 20
	// targetCommitLatency is the time that a small command should wait, at most, behind large ones.
	targetCommitLatency = 50 * time.Millisecond
)

// largeWindow bounds the large commands that are proposed and not committed. Further ones wait in the proposer, where
// other clients' commands overtake them, instead of in the disks' and the network's queues. The window follows
// the commit latency, because a size that keeps a fast disk busy is a long queue on a slow one.
type largeWindow struct {
	inflightBytes int
	// growthBytes is the window's size above minLargeWindowBytes.
	growthBytes int
	// isClosed is set while a follower outside the majority needs time to save its backlog.
	isClosed bool
}

func (w *largeWindow) isFull() bool {
	return w.isClosed || w.inflightBytes >= minLargeWindowBytes+w.growthBytes
}

// setClosed also shrinks a closed window, so that the waiting commands do not follow in one burst.
func (w *largeWindow) setClosed(isClosed bool) {
	if w.isClosed = isClosed; isClosed {
		w.growthBytes = 0
	}
}

// recordCommit changes the size by half in each round trip.
func (w *largeWindow) recordCommit(largeBytes int, latency time.Duration) {
	if latency > targetCommitLatency {
		w.growthBytes = max(w.growthBytes-largeBytes/2, 0)
	} else {
		w.growthBytes = min(w.growthBytes+largeBytes/2, maxLargeWindowBytes-minLargeWindowBytes)
	}
}
