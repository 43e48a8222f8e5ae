package sim

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/command"
)

// worker is an open-loop client: it sends its next request without waiting for earlier ones.
type worker struct {
	cluster *cluster
	endTime time.Duration
	// maxInterval bounds the time between requests.
	maxInterval time.Duration
	lease       *leaseRecord
	// lockKey and token are those of the last acquisition, which may be long lost.
	lockKey string
	token   int64
}

func (w *worker) scheduleRequest() {
	c := w.cluster
	c.scheduleAfter(c.drawDuration(w.maxInterval), func() {
		if c.now >= w.endTime {
			return
		}
		if n := drawElement(c.random, c.nodes...).drawMachine(); n.isRunning() {
			w.sendRequest(n)
		}
		w.scheduleRequest()
	})
}

func (w *worker) sendRequest(n *node) {
	c := w.cluster
	history := &c.checker.history
	key := fmt.Sprint("key/", c.random.IntN(4))
	switch choice := c.random.IntN(100); {
	case choice < 10 && c.config.hasBatches && w.lease != nil:
		w.sendBatchRequests(n)
	case choice < 25:
		n.submitRead(drawElement(c.random, key, lockPrefix+"0"))
	case choice < 40:
		// The immediate read finds a replica that has not learned of the acknowledged write.
		n.submitWrite(&write{key: key, onApplied: func(int64) {
			if reader := drawElement(c.random, c.nodes...).drawMachine(); reader.isRunning() {
				reader.submitRead(key)
			}
		}})
	case choice < 50:
		modRevision := history.getVersion(key, history.getLastRevision()).modRevision
		n.submitWrite(&write{key: key, guardKey: key, guardTarget: pb.Compare_MOD, guardRevision: modRevision})
	case choice < 54:
		n.submitWrite(&write{key: key, isDelete: true})
	case choice < 55:
		revision := 1 + c.random.Int64N(history.getLastRevision())
		n.submitCommand(fmt.Sprint("compact at ", revision), command.KindCompact, &pb.CompactionRequest{Revision: revision}, func(*operation) {})
	default:
		w.sendSessionRequest(n)
	}
}

func (w *worker) sendSessionRequest(n *node) {
	c := w.cluster
	fenced := write{key: "resource/" + w.lockKey, guardKey: w.lockKey, guardTarget: pb.Compare_CREATE, guardRevision: w.token}
	switch choice := c.random.IntN(100); {
	case w.lease == nil || w.lease.endTime != 0 || choice < 5:
		n.submitGrant(1+c.random.Int64N(2), func(lease *leaseRecord) { w.lease = lease })
	case choice < 7:
		n.submitRevoke(w.lease)
	case choice < 45:
		n.submitRenewal(w.lease)
	case choice < 70 || w.token == 0:
		lockKey := fmt.Sprint(lockPrefix, c.random.IntN(2))
		n.submitWrite(&write{key: lockKey, lease: w.lease.id, guardKey: lockKey, guardTarget: pb.Compare_CREATE, onApplied: func(token int64) {
			c.counters["lock acquisition"]++
			w.lockKey, w.token = lockKey, token
		}})
	case choice < 85:
		n.submitWrite(&fenced)
	default:
		fenced.key, fenced.isDelete = w.lockKey, true
		n.submitWrite(&fenced)
	}
}
