package backup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quorate/internal/kv"
	"quorate/internal/state/fsm"
	"quorate/internal/state/lease"
)

const (
	// minRestoreDelay covers the usual TTLs of holders that started after the backup, and every extension of a lease.
	minRestoreDelay = max(30*time.Second, lease.MaxExtendedTTLSeconds*time.Second)
	// maxDefaultRestoreDelay keeps one lease with a long TTL from prolonging an outage, unless the operator decides so.
	maxDefaultRestoreDelay = 5 * time.Minute
)

// GetSafeRestoreDelay returns the time after which the leases of the former cluster's lock holders must have ended.
func GetSafeRestoreDelay(machine *fsm.Machine) time.Duration {
	// The holders of an earlier ancestor may also still run.
	return max(machine.FindMaxHolderTTL(), minRestoreDelay, machine.GetRestoreDelay().Round(time.Second))
}

// ChooseRestoreDelay returns GetSafeRestoreDelay, or an error that asks for a delay if that is too long for a default.
// The delay also covers laterHolderTTL, which is that of holders who follow the state of machine.
func ChooseRestoreDelay(machine *fsm.Machine, laterHolderTTL time.Duration) (time.Duration, error) {
	delay := max(GetSafeRestoreDelay(machine), laterHolderTTL)
	if delay > max(maxDefaultRestoreDelay, machine.GetRestoreDelay().Round(time.Second)) {
		return 0, fmt.Errorf("lock holders of the former cluster may have a TTL of %v, above the longest default delay of %v: "+
			"pass --restore-delay with the time for which one can still run, which is less if you stop them first",
			delay, maxDefaultRestoreDelay)
	}
	return delay, nil
}

// LongLease is a lease whose owner may outlast the restore delay.
type LongLease struct {
	ID         int64
	TTLSeconds int64
	FirstKey   []byte
}

// ListLongLeases returns the leases that have keys and a TTL above delay, the longest first.
func ListLongLeases(machine *fsm.Machine, delay time.Duration) (leases []LongLease) {
	ttlSecondsByID := map[int64]int64{}
	machine.VisitLeases(func(granted *lease.Lease) bool {
		if time.Duration(granted.TTLSeconds)*time.Second > delay {
			ttlSecondsByID[granted.ID] = granted.TTLSeconds
		}
		return true
	})
	machine.GetStore().Begin().Scan([]byte{0}, []byte{0}, func(stored kv.KeyValue) bool {
		if ttlSeconds, isLong := ttlSecondsByID[stored.Lease]; isLong {
			leases = append(leases, LongLease{stored.Lease, ttlSeconds, slices.Clone(stored.Key)})
			delete(ttlSecondsByID, stored.Lease)
		}
		return len(ttlSecondsByID) > 0
	})
	slices.SortStableFunc(leases, func(left, right LongLease) int {
		return cmp.Compare(right.TTLSeconds, left.TTLSeconds)
	})
	return leases
}

// LockPolicy says what happens to the locks and leases in the state that a new cluster starts from.
type LockPolicy struct {
	// KeepsLocks is right only for the final state of the former cluster, whose tokens are then still the current ones.
	KeepsLocks bool
	// RestoreDelay applies unless KeepsLocks is set.
	RestoreDelay time.Duration
}
