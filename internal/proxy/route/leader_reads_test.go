package route

import (
	"testing"
	"time"
)

// newBusyWorld returns five voters, of which the first leads, and one proxy with 10,000 reads per second.
func newBusyWorld(t *testing.T, zone string, prepare func(w *world)) (*world, *simulatedProxy) {
	w := newWorld(t, 5, 1, zone)
	w.extraReadCount = 100
	for _, s := range w.servers {
		s.status.IsVoter = true
		s.status.LeaderAddress = "0"
		s.status.MemberAddresses = []string{"0", "1", "2", "3", "4"}
	}
	leader := &w.servers[0].status
	leader.ReadCapacity = 1_000_000
	leader.RequiredVoterCount = 2
	leader.PeerRoundTrip = roundTrip / 2
	prepare(w)
	w.runFor(5 * time.Second)
	return w, w.proxies[0]
}

func (p *simulatedProxy) requireLeaderReads(isExpected bool, state string) {
	p.world.t.Helper()
	expectedReads, expectedVoterCount := p.Active, 0
	if isExpected {
		expectedReads, expectedVoterCount = p.Writes, 2
	}
	if p.Reads != expectedReads || len(p.Voters) != expectedVoterCount {
		p.world.t.Fatalf("%s, reads use server %s and %d voters, expected server %s and %d",
			state, p.Reads.Address, len(p.Voters), expectedReads.Address, expectedVoterCount)
	}
}

func TestReadsStayOnActiveUpstreamWithoutGain(t *testing.T) {
	for state, prepare := range map[string]func(w *world){
		"with few reads":                          func(w *world) { w.extraReadCount = 0 },
		"with a short round trip":                 func(w *world) { w.servers[0].status.PeerRoundTrip = minSavedRoundTrip / 2 },
		"with a load above the leader's capacity": func(w *world) { w.servers[0].status.ReadCapacity = 400 },
		"with a distant leader": func(w *world) {
			w.servers[0].getResponseTime = func(now time.Duration) time.Duration { return now + 2*roundTrip }
		},
		"with followers of release 0.4": func(w *world) {
			for _, s := range w.servers[2:] {
				s.status.IsVoter = false
			}
		},
	} {
		_, p := newBusyWorld(t, "", prepare)
		p.requireLeaderReads(false, state)
	}
	_, p := newBusyWorld(t, "3", func(*world) {})
	p.requireLeaderReads(false, "with the leader in another zone")
}

func TestReadsLeaveSlowLeaderAndReturn(t *testing.T) {
	w, p := newBusyWorld(t, "", func(*world) {})
	p.requireLeaderReads(true, "at first")
	w.servers[0].status.ReadLatency = 2 * roundTrip
	w.runFor(maxTimeWithoutGain + statusInterval)
	p.requireLeaderReads(false, "while reads wait in the leader")
	w.servers[0].status.ReadLatency = 0
	w.runFor(2 * statusInterval)
	p.requireLeaderReads(false, "just after the move")
	w.runFor(2 * p.options.RebalanceInterval)
	p.requireLeaderReads(true, "after the recovery")
}

func TestLeaderReadsReplaceDeadVoter(t *testing.T) {
	w, p := newBusyWorld(t, "", func(*world) {})
	dead := w.findServer(p.Voters[0])
	dead.isDead = true
	w.runFor(3 * statusInterval)
	p.requireLeaderReads(true, "after the failure")
	for _, voter := range p.Voters {
		if w.findServer(voter) == dead {
			t.Errorf("the dead server %s is still a voter", voter.Address)
		}
	}
}
