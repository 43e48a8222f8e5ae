package audit

import (
	"slices"
	"testing"
	"time"

	"quorate/api/coordinationpb"
	"quorate/test/lockcheck"
)

const second = time.Second

// buildValidHistory has two register writes, a transaction, and a lock whose first holder's lease expires.
func buildValidHistory() *History {
	history := &History{
		Changes: []Change{
			{Key: "r", Value: "1", Revision: 2, CreateRevision: 2, Version: 1},
			{Key: "r", Value: "2", Revision: 3, CreateRevision: 2, Version: 2},
			{Key: "t/a", Value: "3", Revision: 4, CreateRevision: 4, Version: 1},
			{Key: "t/b", Value: "3", Revision: 4, CreateRevision: 4, Version: 1},
			{Key: "l/first", Revision: 5, CreateRevision: 5, Version: 1},
			{Key: "l/second", Revision: 6, CreateRevision: 6, Version: 1},
			{Key: "l.guarded", Value: "5", Revision: 7, CreateRevision: 7, Version: 1},
			{Key: "l/first", Revision: 200, IsDelete: true, ReceiveTime: 13 * second},
			{Key: "l.guarded", Value: "6", Revision: 201, CreateRevision: 7, Version: 2},
		},
		FinalRevision: 201,
		FinalStates: map[string]map[string]KeyState{"n1": {
			"r": {"2", 3}, "t/a": {"3", 4}, "t/b": {"3", 4}, "l/second": {"", 6}, "l.guarded": {"6", 201},
		}},
		Operations: []Operation{
			{Kind: Put, Key: "r", Value: "1", Start: 1 * second, End: 2 * second, IsAcknowledged: true, HasChanged: true, Revision: 2},
			{Kind: CompareAndSwap, Key: "r", Value: "2", ExpectedRevision: 2, Start: 3 * second, End: 4 * second, IsAcknowledged: true, HasChanged: true, Revision: 3, Observed: KeyState{"1", 2}},
			{Kind: Get, Endpoint: "n1", Key: "r", Start: 5 * second, End: 6 * second, IsAcknowledged: true, Revision: 3, Observed: KeyState{"2", 3}},
			{Kind: Append, Key: "t/", Value: "3", Start: 7 * second, End: 8 * second, IsAcknowledged: true, HasChanged: true, Revision: 4},
			{Kind: Put, Key: "r", Value: "never executed", Start: 1 * second, End: 2 * second},
		},
		Leases: []Lease{{Key: "l/first", TTL: 2 * second, RenewalStart: 10 * second, RenewalEnd: 10 * second}},
		Acquisitions: []Acquisition{
			{Lock: "l/", Key: "l/first", Token: 5, HoldStart: 10 * second, HoldEnd: 12 * second, StaleWrite: &StaleWrite{}},
			{Lock: "l/", Key: "l/second", Token: 6, HoldStart: 13 * second, HoldEnd: 14 * second},
		},
		Isolations: []Isolation{{Endpoint: "n1", Start: 4 * second, End: 7 * second, ReadGrace: 2 * second}},
		Grants: []Grant{{Key: "r", RevokeStart: 5 * second, RevokeEnd: 6 * second, RevokedRevision: 4, LastDeliveredRevision: 3, Attempts: []AccessAttempt{
			{Kind: Put, Value: "2", Start: 3 * second, End: 4 * second},
			{Kind: Get, Start: 5 * second, End: 7 * second, IsAllowed: true},
			{Kind: Get, Start: 4 * second, End: 6 * second, IsDenied: true},
			{Kind: Get, Start: 1 * second, End: 2 * second, IsDenied: true, IsAnonymous: true},
		}}},
		Watches: []Watch{{StartRevision: 2, ThroughRevision: 201}},
	}
	for index, change := range history.Changes {
		delivery := Delivery{Revision: change.Revision, Digest: change.computeDigest(), IsFirstInResponse: index != 3}
		history.Watches[0].Deliveries = append(history.Watches[0].Deliveries, delivery)
	}
	return history
}

// addWrites adds one write every 100 ms while the lease of the valid history exists.
func addWrites(history *History, count int, latency time.Duration) {
	for index := range count {
		start := 10*second + time.Duration(index)*maxAvailableGap
		history.Operations = append(history.Operations, Operation{Kind: Put, Start: start, End: start + latency, HasChanged: true, Revision: int64(8 + index)})
	}
}

// addLockRounds adds a failed round whose key is that of change, and 3 s of successful ones from revision 10 on.
func addLockRounds(history *History, change Change) {
	history.LockRounds = []LockRound{{Value: change.Value}}
	for index := range 30 {
		history.LockRounds = append(history.LockRounds, LockRound{Value: "later", Token: int64(10 + index), End: time.Duration(1+index) * maxAvailableGap})
	}
}

// addTenures adds two holders, of which the first has the number 5, and fenced writes of values.
func addTenures(history *History, secondNumber int64, values ...string) {
	history.Tenures = []Tenure{{"f", 1, 5}, {"f", 2, secondNumber}}
	for _, value := range values {
		history.Changes = append(history.Changes, Change{Key: "f", Value: value})
	}
}

// addBarrierUse adds a second use of the barrier b, whose last participant starts after 2 s, and a put of key.
func addBarrierUse(history *History, key string, receiveTime time.Duration) {
	history.BarrierUses = []BarrierUse{{Name: "b", Sequence: 2, SecondStart: 2 * second}}
	history.Changes = append(history.Changes, Change{Key: getUseKey("b"), Value: "2"}, Change{Key: key, ReceiveTime: receiveTime})
}

func listFailedCheckers(history *History) (names []string) {
	for _, violation := range CheckHistory(history) {
		names = append(names, violation.Checker)
	}
	return names
}

func TestValidHistoriesPass(t *testing.T) {
	history := buildValidHistory()
	if violations := CheckHistory(history); len(violations) > 0 {
		t.Errorf("valid history: %v", violations)
	}
	history.Operations[1] = Operation{Kind: CompareAndSwap, Key: "r", Value: "2", ExpectedRevision: 2, Start: 0, End: 1}
	if violations := CheckHistory(history); len(violations) > 0 {
		t.Errorf("write that took effect after its timeout: %v", violations)
	}
	if addLockRounds(history, history.Changes[0]); slices.Contains(listFailedCheckers(history), "orphaned-locks") {
		t.Error("a key that ended before the later rounds was reported as an orphan")
	}
	addWrites(history, 50, second)
	if slices.Contains(listFailedCheckers(history), "late-expiry") {
		t.Error("overlapping slow writes were each charged to a lease")
	}
}

func TestEachCheckerDetectsItsViolations(t *testing.T) {
	deleteDelivery := func(h *History, index int) {
		h.Watches[0].Deliveries = slices.Delete(h.Watches[0].Deliveries, index, index+1)
	}
	cases := []struct {
		checker, name string
		corrupt       func(*History)
	}{
		{"linearizability", "stale read", func(h *History) { h.Operations[2].Observed, h.Operations[2].Revision = KeyState{"1", 2}, 2 }},
		{"linearizability", "read of an uncommitted write", func(h *History) { h.Operations[2].Observed = KeyState{"never executed", 3} }},
		{"linearizability", "swap despite a failed comparison", func(h *History) { h.Operations[1].ExpectedRevision = 1 }},
		{"linearizability", "write executed twice", func(h *History) {
			h.Changes = append(h.Changes, Change{Key: "r", Value: "1", Revision: 202, CreateRevision: 2, Version: 3})
		}},
		{"durability", "lost write", func(h *History) { h.Changes = slices.Delete(h.Changes, 2, 4) }},
		{"durability", "replica without a key", func(h *History) { delete(h.FinalStates["n1"], "t/b") }},
		{"durability", "replica with a deleted key", func(h *History) { h.FinalStates["n1"]["l/first"] = KeyState{"", 5} }},
		{"revisions", "shared revision", func(h *History) { h.Operations[3].Revision, h.Operations[3].Start = 3, 0 }},
		{"revisions", "revision against real time", func(h *History) { h.Operations[3].Start, h.Operations[3].End = 0, 1 }},
		{"revisions", "split transaction", func(h *History) { h.Changes[3].Revision, h.Changes[3].CreateRevision = 5, 5 }},
		{"revisions", "skipped version", func(h *History) { h.Changes[1].Version = 3 }},
		{"watch-completeness", "gap", func(h *History) { deleteDelivery(h, 1) }},
		{"watch-completeness", "missing end", func(h *History) { deleteDelivery(h, 8) }},
		{"watch-completeness", "duplicate", func(h *History) {
			h.Watches[0].Deliveries = append(h.Watches[0].Deliveries, h.Watches[0].Deliveries[8])
		}},
		{"watch-completeness", "wrong content", func(h *History) { h.Watches[0].Deliveries[0].Digest++ }},
		{"watch-completeness", "split revision", func(h *History) { h.Watches[0].Deliveries[3].IsFirstInResponse = true }},
		{"watch-completeness", "silent cancellation", func(h *History) { h.Watches[0].IsCanceledSilently = true }},
		{"lock-exclusion", "overlap in time", func(h *History) { h.Acquisitions[1].HoldStart = 11 * second }},
		{"lock-exclusion", "overlap of work", func(h *History) {
			h.WorkIntervals = []Acquisition{{Lock: "work/", Token: 1, HoldEnd: 2 * second}, {Lock: "work/", Token: 2, HoldStart: second, HoldEnd: 3 * second}}
		}},
		{"lock-exclusion", "waiter acts as the holder", func(h *History) { h.Changes[6].Value = "6" }},
		{"lock-exclusion", "token without a key", func(h *History) { h.Acquisitions[1].Token = 7 }},
		{"orphaned-locks", "key of a failed call", func(h *History) { addLockRounds(h, h.Changes[1]) }},
		{"orphaned-locks", "key of a failed call that is granted later", func(h *History) {
			h.Changes[5].Value = "orphan"
			h.Changes = slices.Insert(h.Changes, 7, Change{Key: "l/second", Value: "orphan", Revision: 25, CreateRevision: 6, Version: 2})
			addLockRounds(h, h.Changes[5])
		}},
		{"late-break", "holder outlasts its notice", func(h *History) {
			holder := &coordinationpb.Contender{Key: []byte("l/first"), Token: 5}
			response := &coordinationpb.BreakResponse{Holder: holder, NoticeMilliseconds: 2000}
			h.Coordination.Calls = []lockcheck.Call{{Response: response, End: 10 * second}}
			addWrites(h, 50, time.Millisecond)
		}},
		{"grants", "waiter at a free lock", func(h *History) {
			h.Coordination.Names = "c/"
			waiter := Change{Key: "c/lock1/1", Revision: 202, CreateRevision: 202, Version: 1}
			waiter.State = coordinationpb.ContenderState_CONTENDER_STATE_WAITING
			h.Changes = append(h.Changes, waiter)
		}},
		{"fencing", "token does not grow", func(h *History) { h.Acquisitions[1].Token = 5 }},
		{"fencing", "write after the loss", func(h *History) { h.Changes[8].Value = "5" }},
		{"fencing", "store accepts an ex-holder", func(h *History) { h.Acquisitions[0].StaleWrite.IsAcceptedByStore = true }},
		{"fencing", "resource accepts an ex-holder", func(h *History) { h.Acquisitions[0].StaleWrite.IsAcceptedByResource = true }},
		{"tenures", "number does not grow", func(h *History) { addTenures(h, 5) }},
		{"tenures", "write after the transfer", func(h *History) { addTenures(h, 6, "1", staleValue) }},
		{"tenures", "late write", func(h *History) { addTenures(h, 6, "2", "1") }},
		{"barrier-resets", "late arrival", func(h *History) { addBarrierUse(h, "b/arrived/0/1.0", 3*second) }},
		{"barrier-resets", "early opening", func(h *History) { addBarrierUse(h, "b/open", second) }},
		{"barrier-resets", "early return", func(h *History) {
			h.BarrierUses = []BarrierUse{{FirstEnd: second, SecondStart: 2 * second}}
		}},
		{"early-expiry", "early deletion", func(h *History) { h.Changes[7].ReceiveTime = 12*second - 1 }},
		{"early-expiry", "early refusal of a renewal", func(h *History) { h.Leases[0].NotFoundTime = 11 * second }},
		{"late-expiry", "late deletion", func(h *History) { addWrites(h, 50, time.Millisecond) }},
		{"late-expiry", "late deletion with slow commits", func(h *History) {
			for index := range 30 {
				start := time.Duration(10+index) * second
				h.Operations = append(h.Operations, Operation{Kind: Put, Start: start, End: start + second, HasChanged: true, Revision: int64(8 + index)})
			}
		}},
		{"late-expiry", "late deletion behind a proxy", func(h *History) { h.Leases[0].IsProxied = true; addWrites(h, 70, time.Millisecond) }},
		{"late-expiry", "extension above its bound", func(h *History) { h.Leases[0].ExtendedUntil = 16*second + 1 }},
		{"early-expiry", "deletion within an extension", func(h *History) { h.Leases[0].ExtendedUntil = 16 * second }},
		{"late-expiry", "late deletion after an earlier overload", func(h *History) {
			h.Leases = append(h.Leases, Lease{TTL: 2 * second, RenewalStart: 5 * second, FirstExtensionTime: second, ExtendedUntil: 11 * second})
			addWrites(h, 50, time.Millisecond)
		}},
		{"live-leases", "lost lease", func(h *History) { h.Leases[0].IsLive, h.Leases[0].StopTime = true, 20*second }},
		{"minority-refusal", "read without a lease", func(h *History) { h.Isolations[0].ReadGrace = 0 }},
		{"minority-refusal", "renewal", func(h *History) { h.Operations[2].Kind = Renew }},
		{"access", "refused token", func(h *History) { h.Denials = []string{"invalid auth token"} }},
		{"access", "denial before the revocation", func(h *History) { h.Grants[0].Attempts[2].End = 5*second - 1 }},
		{"access", "read after the revocation", func(h *History) { h.Grants[0].Attempts[1].Start = 6*second + 1 }},
		{"access", "delayed write after the revocation", func(h *History) { h.Grants[0].RevokedRevision, h.Grants[0].LastDeliveredRevision = 2, 0 }},
		{"access", "denied write that was executed", func(h *History) { h.Grants[0].Attempts[0].IsDenied, h.Grants[0].RevokeStart = true, 0 }},
		{"access", "event after the revocation", func(h *History) { h.Grants[0].LastDeliveredRevision = 4 }},
		{"access", "identity of the proxy", func(h *History) { h.Grants[0].Attempts[1].IsAnonymous = true }},
	}
	for _, c := range cases {
		t.Run(c.checker+"/"+c.name, func(t *testing.T) {
			history := buildValidHistory()
			if c.corrupt(history); !slices.Contains(listFailedCheckers(history), c.checker) {
				t.Errorf("violations are %v, expected one of %s", CheckHistory(history), c.checker)
			}
		})
	}
}
