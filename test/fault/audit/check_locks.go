package audit

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"quorate/api/coordinationpb"
	"quorate/test/lockcheck"
)

// addLockEvents returns record with its events.
func (h *History) addLockEvents(record lockcheck.Record) *lockcheck.Record {
	for index := range h.Changes {
		if change := &h.Changes[index]; record.Names.HasKey(change.Key) {
			record.Events = append(record.Events, lockcheck.Event{
				Key: change.Key, Value: change.Value, Revision: change.Revision, Token: change.CreateRevision,
				Lease: change.Lease, State: change.State, Time: change.ReceiveTime,
			})
		}
	}
	return &record
}

// CountPrimitiveCases shows what the clients of Config.HasPrimitives have exercised. CheckHistory has the violations.
func (h *History) CountPrimitiveCases() map[string]int {
	record := h.addLockEvents(h.Primitives)
	counts := lockcheck.CheckPrimitives(record, func(string, string, ...any) {})
	maps.Copy(counts, record.CountOutcomes())
	return counts
}

// getGuardedKey returns the key to which a lock's holders write their tokens.
func getGuardedKey(lock string) string { return strings.TrimSuffix(lock, "/") + ".guarded" }

// groupHolds returns, for each lock, the acquisitions with a nonempty hold interval, in the order of their starts.
func groupHolds(acquisitions []Acquisition) map[string][]Acquisition {
	holds := map[string][]Acquisition{}
	for _, acquisition := range acquisitions {
		if acquisition.HoldStart < acquisition.HoldEnd {
			holds[acquisition.Lock] = append(holds[acquisition.Lock], acquisition)
		}
	}
	for _, acquisitions := range holds {
		slices.SortFunc(acquisitions, func(a, b Acquisition) int { return cmp.Compare(a.HoldStart, b.HoldStart) })
	}
	return holds
}

// checkLockExclusion checks that a lock's holders overlap neither in real time nor in revisions.
func checkLockExclusion(history *History, changes keyChanges, report reportFunc) {
	for _, holds := range groupHolds(slices.Concat(history.Acquisitions, history.WorkIntervals)) {
		for index := 1; index < len(holds); index++ {
			if holds[index].HoldStart < holds[index-1].HoldEnd {
				report("%+v overlaps %+v", holds[index], holds[index-1])
			}
		}
	}
	for _, acquisition := range history.Acquisitions {
		if change := changes.findChange(acquisition.Key, acquisition.Token); change == nil || change.CreateRevision != acquisition.Token {
			report("the key of %+v was not created at its token: %+v", acquisition, change)
		}
	}
	visitGuardedWrites(history, func(write *Change, token int64, contenders []int64) {
		if slices.Contains(contenders, token) && contenders[0] != token {
			report("%+v was written while token %d held the lock", *write, contenders[0])
		}
	})
}

// checkFencing checks that tokens grow from holder to holder, and that a lost lock's token opens nothing.
func checkFencing(history *History, _ keyChanges, report reportFunc) {
	for _, holds := range groupHolds(slices.Concat(history.Acquisitions, history.WorkIntervals)) {
		for index := 1; index < len(holds); index++ {
			if holds[index].Token <= holds[index-1].Token {
				report("the token of %+v is not above that of its predecessor %+v", holds[index], holds[index-1])
			}
		}
	}
	for _, acquisition := range history.Acquisitions {
		if write := acquisition.StaleWrite; write != nil && (write.IsAcceptedByStore || write.IsAcceptedByResource) {
			report("the ex-holder %+v wrote after its successor: %+v", acquisition, *write)
		}
	}
	visitGuardedWrites(history, func(write *Change, token int64, contenders []int64) {
		if !slices.Contains(contenders, token) {
			report("%+v was written after its lock was lost; the contenders' tokens were %v", *write, contenders)
		}
	})
}

// checkOrphanedLocks checks that every held lock is known to its holder: a round's key outlasts the round by at most
// expiryTolerance. Only time in which the same worker completed further rounds counts, because a deletion needs the cluster.
func checkOrphanedLocks(history *History, changes keyChanges, report reportFunc) {
	roundsByValue, successesByWorker := map[string]LockRound{}, map[string][]LockRound{}
	for _, round := range history.LockRounds {
		if roundsByValue[round.Value] = round; round.Token != 0 {
			successesByWorker[round.Worker] = append(successesByWorker[round.Worker], round)
		}
	}
	for _, versions := range changes {
		for index, change := range versions {
			round, isRoundKey := roundsByValue[change.Value]
			// A grant, a mark and a transfer are further versions of the key.
			if !isRoundKey || (index > 0 && versions[index-1].Value == change.Value) {
				continue
			}
			endRevision := history.FinalRevision
			if offset := slices.IndexFunc(versions[index:], func(later *Change) bool { return later.Value != change.Value }); offset >= 0 {
				endRevision = versions[index+offset].Revision
			}
			successes := successesByWorker[round.Worker]
			first := sort.Search(len(successes), func(index int) bool {
				return successes[index].Token > change.Revision && successes[index].End > round.End
			})
			var availableTime time.Duration
			for next := first + 1; next < len(successes) && successes[next].Token < endRevision; next++ {
				availableTime += min(successes[next].End-successes[next-1].End, maxAvailableGap)
			}
			if availableTime > expiryTolerance {
				report("%+v existed until revision %d, for %v of available time after its round %+v", *change, endRevision, availableTime, round)
			}
		}
	}
}

// checkLateBreaks checks that the key of a broken lock outlasts its notice by at most expiryTolerance of available time.
// A put can move a key of the unprotected name to another lease, which cancels the notice.
func checkLateBreaks(history *History, changes keyChanges, report reportFunc) {
	writes := listAvailabilityWrites(history)
	for _, call := range history.Coordination.Calls {
		response, _ := call.Response.(*coordinationpb.BreakResponse)
		holder := response.GetHolder()
		if holder == nil || string(holder.Name) == history.Coordination.Names.GetUnprotected() {
			continue
		}
		versions := changes[string(holder.Key)]
		endRevision := history.FinalRevision
		isDeletion := func(change *Change) bool { return change.IsDelete && change.Revision > holder.Token }
		if index := slices.IndexFunc(versions, isDeletion); index >= 0 {
			endRevision = versions[index].Revision
		}
		notice := time.Duration(response.NoticeMilliseconds) * time.Millisecond
		if availableTime := measureAvailableTime(writes, call.End, endRevision); availableTime > notice+expiryTolerance {
			report("the holder existed until revision %d, for %v of available time after %v", endRevision, availableTime, call)
		}
	}
}

// visitGuardedWrites replays the changes, and passes each guarded write with the ascending create revisions of its lock's keys.
func visitGuardedWrites(history *History, visit func(write *Change, token int64, contenders []int64)) {
	// queues maps a guarded key to the keys of its lock, and those to their create revisions.
	queues := map[string]map[string]int64{}
	for _, acquisition := range history.Acquisitions {
		queues[getGuardedKey(acquisition.Lock)] = map[string]int64{}
	}
	for index := range history.Changes {
		change := &history.Changes[index]
		if queue, isGuarded := queues[change.Key]; isGuarded {
			// An invalid value yields the token 0, which no contender has.
			token, _ := strconv.ParseInt(change.Value, 10, 64)
			visit(change, token, slices.Sorted(maps.Values(queue)))
		} else if queue, isLockKey := queues[getGuardedKey(path.Dir(change.Key))]; isLockKey && change.IsDelete {
			delete(queue, change.Key)
		} else if isLockKey {
			queue[change.Key] = change.CreateRevision
		}
	}
}
