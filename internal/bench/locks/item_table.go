package locks

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

const (
	// An item's value is its serial number, followed by a self-verifying value with that number as its key.
	serialBytes = 8
	// MinItemBytes is the size of the shortest value of an item.
	MinItemBytes = serialBytes + codec.MinValueBytes
	stripeCount  = 256
)

// claim is one tenure of an item.
type claim struct {
	id, value      []byte
	attempt, token int64
	// isLeaseValid reports whether the worker may still rely on its lease. Any goroutine may call it.
	isLeaseValid func() bool
}

// claimOutcome is how a claim ended.
type claimOutcome int

const (
	itemCompleted claimOutcome = iota
	itemReturned
	itemOutcomeUnknown
)

// itemState is what the checks know about an item that is not completed.
type itemState struct {
	// idHash is 0 until an answer has named the item's ID. confirmedTime is when its submission was answered.
	idHash        uint64
	confirmedTime time.Duration
	// attempt and token are those of the last claim. isHolderValid is nil once that has ended.
	attempt, token int64
	isHolderValid  func() bool
	// isUncertain means that its submission or a completion had an unknown outcome, so it need not be in the queue.
	isUncertain bool
}

// itemTable checks that each item is claimed by one worker at a time, and completed exactly once. It forgets an item
// at its completion. Its methods are safe for concurrent use.
type itemTable struct {
	lastSerial atomic.Uint64
	// certainCount counts the items that are neither completed nor uncertain.
	certainCount atomic.Int64
	// latestClaimedTime is the latest scheduled submission among the claimed items.
	latestClaimedTime driver.Maximum
	// hasUnseenClaims is set once a worker has left its queue, and may have returned an item that it never saw.
	hasUnseenClaims atomic.Bool
	stripes         [stripeCount]itemStripe
}

type itemStripe struct {
	mutex sync.Mutex
	items map[uint64]*itemState
}

// visitItem runs visit under the item's mutex, with nil for an item that is completed or was never submitted.
func (t *itemTable) visitItem(serial uint64, visit func(stripe *itemStripe, item *itemState)) {
	stripe := &t.stripes[serial%stripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	visit(stripe, stripe.items[serial])
}

// addItem returns the value of a new item, before it is submitted.
func (t *itemTable) addItem(valueBytes int, scheduledTime time.Duration) (value []byte) {
	serial := t.lastSerial.Add(1)
	t.certainCount.Add(1)
	t.visitItem(serial, func(stripe *itemStripe, _ *itemState) {
		if stripe.items == nil {
			stripe.items = map[uint64]*itemState{}
		}
		stripe.items[serial] = &itemState{}
	})
	value = binary.BigEndian.AppendUint64(make([]byte, 0, valueBytes+serialBytes), serial)
	return driver.AppendValue(value, value, valueBytes-serialBytes, scheduledTime)
}

// checkValue returns the serial number in value, or 0 if addItem did not return that value.
func checkValue(shard *driver.Shard, value []byte) (serial uint64, scheduledTime time.Duration) {
	split := min(len(value), serialBytes)
	scheduledTime, isValid := shard.CheckValue(&codec.KeyValue{Key: value[:split], Value: value[split:]})
	if !isValid {
		return 0, 0
	}
	return binary.BigEndian.Uint64(value), scheduledTime
}

func (item *itemState) checkID(shard *driver.Shard, id []byte) {
	idHash := xxh3.Hash(id)
	if item.idHash != 0 && item.idHash != idHash {
		shard.ReportViolation(report.WrongValue, "item %q has the value of an item with another ID", id)
	}
	item.idHash = idHash
}

func (t *itemTable) markUncertain(item *itemState) {
	if !item.isUncertain {
		item.isUncertain = true
		t.certainCount.Add(-1)
	}
}

// recordSubmission follows the outcome of the submission of value. id is nil if that failed.
func (t *itemTable) recordSubmission(shard *driver.Shard, value, id []byte) {
	t.visitItem(binary.BigEndian.Uint64(value), func(_ *itemStripe, item *itemState) {
		switch {
		case item == nil:
		case id == nil:
			t.markUncertain(item)
		default:
			item.checkID(shard, id)
			item.confirmedTime = clock.ReadMonotonic()
		}
	})
}

// recordClaim checks claimed against the item's earlier claims. It returns the argument of recordOutcome.
func (t *itemTable) recordClaim(shard *driver.Shard, claimed claim) (serial uint64) {
	serial, scheduledTime := checkValue(shard, claimed.value)
	t.visitItem(serial, func(_ *itemStripe, item *itemState) {
		switch {
		// A claim that arrives after its lease may have ended can follow that of its successor.
		case serial == 0 || !claimed.isLeaseValid():
			return
		case item == nil:
			shard.ReportViolation(report.DuplicateJob, "item %q was claimed after its completion", claimed.id)
			return
		case item.isHolderValid != nil && item.isHolderValid():
			shard.ReportViolation(report.DuplicateJob, "item %q was claimed while another worker had it", claimed.id)
		case claimed.attempt <= item.attempt || claimed.token <= item.token:
			shard.ReportViolation(report.TokenOrder, "item %q has attempt %d and token %d, after %d and %d",
				claimed.id, claimed.attempt, claimed.token, item.attempt, item.token)
		}
		if item.attempt == 0 && scheduledTime > 0 {
			shard.RecordLatency(report.Claim, scheduledTime, 1)
			t.latestClaimedTime.StoreIfGreater(int64(scheduledTime))
		}
		item.checkID(shard, claimed.id)
		item.attempt = claimed.attempt
		item.token = claimed.token
		item.isHolderValid = claimed.isLeaseValid
	})
	return serial
}

// recordOutcome ends the claim with token.
func (t *itemTable) recordOutcome(shard *driver.Shard, serial uint64, token int64, outcome claimOutcome) {
	t.visitItem(serial, func(stripe *itemStripe, item *itemState) {
		if item == nil {
			if outcome == itemCompleted && serial != 0 {
				shard.ReportViolation(report.DuplicateJob, "item number %d was completed twice", serial)
			}
			return
		}
		if item.token == token {
			item.isHolderValid = nil
		}
		if outcome != itemReturned {
			t.markUncertain(item)
		}
		if outcome == itemCompleted {
			delete(stripe.items, serial)
		}
	})
}

// checkRemainingItem checks and forgets an item that is in the queue after all workers have left.
func (t *itemTable) checkRemainingItem(shard *driver.Shard, id, value []byte) {
	serial, _ := checkValue(shard, value)
	t.visitItem(serial, func(stripe *itemStripe, item *itemState) {
		if item == nil {
			shard.ReportViolation(report.DuplicateJob, "item %q is in the queue twice, or after its completion", id)
			return
		}
		item.checkID(shard, id)
		isOvertaken := item.confirmedTime != 0 && int64(item.confirmedTime) < t.latestClaimedTime.Load()
		if isOvertaken && item.attempt == 0 && !t.hasUnseenClaims.Load() {
			shard.ReportViolation(report.ArrivalOrder, "item %q was never claimed, but a later one was", id)
		}
		t.markUncertain(item)
		delete(stripe.items, serial)
	})
}
