package fsm

import (
	"fmt"
	"runtime"
	"testing"

	"quorate/internal/state/auth"
)

const sharedRole = "shared"

// addHosts adds users that each hold sharedRole and a role of their own.
func (m *testMachine) addHosts(prefix string, hostCount int) {
	for index := range hostCount {
		name := fmt.Sprint(prefix, index)
		m.changeAuth(
			auth.Change{Operation: auth.AddUser, User: name, HasNoPassword: true},
			auth.Change{Operation: auth.AddRole, Role: name},
			auth.Change{Operation: auth.GrantRole, User: name, Role: name},
			auth.Change{Operation: auth.GrantRole, User: name, Role: sharedRole},
			auth.Change{Operation: auth.GrantPermission, Role: name, Permission: auth.Permission{Key: []byte(name)}},
		)
	}
}

func newMachineWithHosts(t testing.TB, hostCount int) *testMachine {
	m := newTestMachine(t)
	m.changeAuth(auth.Change{Operation: auth.AddRole, Role: sharedRole})
	m.addHosts("host", hostCount)
	return m
}

func (m *testMachine) changeSharedRole() {
	m.changeAuth(auth.Change{Operation: auth.GrantPermission, Role: sharedRole, Permission: auth.Permission{Key: []byte("key")}})
}

func TestAuthChangeDoesNotCopyOtherUsers(t *testing.T) {
	measureAllocatedBytes := func(hostCount int) uint64 {
		var before, after runtime.MemStats
		m := newMachineWithHosts(t, hostCount)
		runtime.ReadMemStats(&before)
		m.addHosts("added", 100)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if smallBytes, largeBytes := measureAllocatedBytes(100), measureAllocatedBytes(5000); largeBytes > 2*smallBytes {
		t.Errorf("changes allocate %d bytes with 5,000 users, expected at most twice the %d with 100", largeBytes, smallBytes)
	}
}

func TestReplayTimeOfRoleChangeGrowsWithHolders(t *testing.T) {
	m := newMachineWithHosts(t, 1000)
	previous := m.GetReplayTime()
	if m.changeSharedRole(); m.GetReplayTime()-previous < 1000*commandTime {
		t.Errorf("replay time is %v, expected at least %v per holder", m.GetReplayTime()-previous, commandTime)
	}
}

func BenchmarkAuthChanges(b *testing.B) {
	for name, change := range map[string]func(m *testMachine, index int){
		"AddHost":          func(m *testMachine, index int) { m.addHosts(fmt.Sprint(index, "/"), 1) },
		"ChangeSharedRole": func(m *testMachine, _ int) { m.changeSharedRole() },
	} {
		b.Run(name, func(b *testing.B) {
			m := newMachineWithHosts(b, 10_000)
			previous := m.GetReplayTime()
			for index := 0; b.Loop(); index++ {
				change(m, index)
			}
			b.ReportMetric(float64(m.GetReplayTime()-previous)/float64(b.N), "estimated-ns/op")
		})
	}
}
