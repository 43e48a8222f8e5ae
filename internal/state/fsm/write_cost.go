package fsm

import (
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// Cost is work in units of one visited key, about 150 ns. The cost of a write depends on logical state alone.
// All constants of this file determine how entries of cluster version 2 apply. See journal/request-costs.md.
type Cost = int64

// MaxWriteCost bounds the time for which one command occupies apply.
const MaxWriteCost Cost = command.MaxEstimate

const (
	keyCompareCost Cost = 2
	// operationCost is that of each range, put and delete.
	operationCost Cost = 8
	// rangeSearchCost is added for a compare or delete with a range end.
	rangeSearchCost Cost = 64
	deletedKeyCost  Cost = 4
	// The store deletes more than maxChargedDeleteCount keys of a range between later commands.
	maxChargedDeleteCount = 1024
	copiedBytesPerCost    = 128
	comparedBytesPerCost  = 1024
)

// A write may cost more than its proposer estimated, because earlier writes were not applied yet.
// All such writes share a budget, which refills by one unit per overrunRefillTime of log time.
const (
	maxOverrunCost    = 2 * MaxWriteCost
	overrunRefillTime = time.Microsecond
)

// ErrWriteTooCostly means that a transaction exceeds MaxWriteCost.
var ErrWriteTooCostly = status.Errorf(codes.InvalidArgument, "quorate: the transaction exceeds the write cost limit of %d, which allows about "+
	"%d compared keys, %d writes or %d MiB; split it, or compare in a read-only transaction",
	MaxWriteCost, MaxWriteCost, MaxWriteCost/operationCost, MaxWriteCost*copiedBytesPerCost>>20)

func getCompareCost(compare *wire.Compare) Cost {
	if len(compare.End) == 0 {
		return keyCompareCost
	}
	return rangeSearchCost
}

func getComparedBytesCost(compare *wire.Compare) Cost {
	return Cost(len(compare.Value) / comparedBytesPerCost)
}

func getPutCost(request *wire.PutRequest) Cost {
	return operationCost + Cost((len(request.Key)+len(request.Value))/copiedBytesPerCost)
}

func getRangeDeleteCost(keyCount int64) Cost {
	return rangeSearchCost + deletedKeyCost*min(keyCount, maxChargedDeleteCount)
}

func getLeaseKeysCost(keyCount, keyBytes int64) Cost {
	return deletedKeyCost*keyCount + keyBytes/copiedBytesPerCost
}

// applyLimitedWrite applies a put, a transaction, a conditional write or a command of a lock within its cost limit.
func (m *Machine) applyLimitedWrite(c *command.Decoded) (err error) {
	estimate := c.Estimate
	e, limit := &m.executor, min(MaxWriteCost, estimate+m.costBuckets.getFreeOverrunCost())
	if m.GetVersion() == VersionInitial {
		estimate, limit = math.MaxInt64, math.MaxInt64
	}
	copyLimit, copyRefusal := m.getCopyCostLimit(c)
	if copyRefusal != nil && c.Kind == command.KindBreak {
		// Its mark is not planned, so no limit would stop it.
		return copyRefusal
	}
	limit = min(limit, copyLimit)
	e.remainingCost, e.unusedWriteCost, e.quotaCountCost = limit, limit, 0
	m.quotas.BeginCommand()
	switch {
	case c.Condition.Kind != 0:
		err = m.applyConditionalWrite(c)
	case isPrimitiveKind(c.Kind):
		err = m.applyPrimitive(c)
	case c.Kind >= command.KindAcquire:
		err = m.applyCoordination(c)
	case c.Kind == command.KindPut:
		err = m.applyPut(c)
	default:
		err = m.applyTxn(c)
	}
	cost := limit - max(e.unusedWriteCost, 0)
	m.costBuckets.overrun += time.Duration(max(cost-estimate, e.quotaCountCost)) * overrunRefillTime
	m.totalCost += cost
	switch {
	case e.unusedWriteCost >= 0:
		return err
	case copyRefusal != nil:
		return copyRefusal
	case limit < MaxWriteCost:
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return ErrWriteTooCostly
}

// endPlanning follows the checks of a write, which are the same on all replicas. Later charges are for the response.
func (e *executor) endPlanning() {
	e.unusedWriteCost, e.remainingCost = e.remainingCost, maxInlineKeyCount
}

// leakyBuckets is the log time that must pass to pay for recent work. It is replicated state.
type leakyBuckets struct {
	expiry, overrun time.Duration
	// copies is emptied by a check of the history instead.
	copies copyBucket
}

func (d *leakyBuckets) advanceTime(elapsed time.Duration) {
	d.expiry, d.overrun = max(d.expiry-elapsed, 0), max(d.overrun-elapsed, 0)
}

func (d *leakyBuckets) getFreeOverrunCost() Cost {
	return maxOverrunCost - Cost(d.overrun/overrunRefillTime)
}

func (d *leakyBuckets) encodeLevels() []byte {
	return d.copies.appendFields(wire.AppendInt(wire.AppendInt(nil, 1, int64(d.expiry)), 2, int64(d.overrun)))
}

func decodeLeakyBuckets(data []byte) (leakyBuckets, error) {
	expiry, _ := wire.DecodeInt(data, 1)
	overrun, _ := wire.DecodeInt(data, 2)
	copies, err := decodeCopyBucket(data)
	return leakyBuckets{time.Duration(expiry), time.Duration(overrun), copies}, err
}

// hasUnchargedWork reports whether c may take long without a Cost.
func hasUnchargedWork(c *command.Decoded) bool {
	return c.Kind == command.KindAuthChange || c.Kind == command.KindSetQuota || c.Kind == command.KindCompact || (c.Kind == command.KindDelete && len(c.Deletion.End) > 0)
}
