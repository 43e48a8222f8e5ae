package rpc

import (
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/internal/transport/reactor"
)

// trafficPhase has one call and one packet in each direction per callInterval.
type trafficPhase struct {
	duration, callInterval time.Duration
	lossRatio              float64
}

var (
	lightTraffic = trafficPhase{10 * time.Second, 10 * time.Millisecond, 0}
	heavyTraffic = trafficPhase{10 * time.Second, time.Millisecond, 0}
	// A jump of the latency makes TCP retransmit for one round trip.
	latencyJump = trafficPhase{600 * time.Millisecond, time.Millisecond, 0.5}
)

// detectCongestion assumes that probes are late throughout.
func detectCongestion(phases ...trafficPhase) bool {
	server, now := &Server{}, time.Minute
	for _, phase := range phases {
		for endTime := now + phase.duration; now < endTime; now += phase.callInterval {
			server.slowProbeTime.recordEvent(now)
			server.linkCongestion.load.addBytes(now, callOverheadBytes)
			server.reportLosses(now, lossSample{phase.lossRatio, 1}, lossSample{phase.lossRatio, 1})
		}
	}
	return server.linkCongestion.congestionTime.isAfter(0)
}

func TestCongestionNeedsHeavyLossThatLastsOrFollowsSurge(t *testing.T) {
	t.Parallel()
	lossyBurst := trafficPhase{time.Second, time.Millisecond, 0.2}
	for name, test := range map[string]struct {
		phases   []trafficPhase
		expected bool
	}{
		"surge with 20% loss":                  {[]trafficPhase{lightTraffic, lossyBurst}, true},
		"lasting loss of 50%":                  {[]trafficPhase{heavyTraffic, {1500 * time.Millisecond, time.Millisecond, 0.5}}, true},
		"surge with 3% loss":                   {[]trafficPhase{lightTraffic, {10 * time.Second, time.Millisecond, 0.03}}, false},
		"lasting loss of 20%":                  {[]trafficPhase{heavyTraffic, {10 * time.Second, time.Millisecond, 0.2}}, false},
		"latency jump":                         {[]trafficPhase{heavyTraffic, latencyJump, heavyTraffic}, false},
		"surge on a link that always lost 20%": {[]trafficPhase{{10 * time.Second, 20 * time.Millisecond, 0.2}, lossyBurst}, false},
	} {
		if actual := detectCongestion(test.phases...); actual != test.expected {
			t.Errorf("%s: congestion is %t, expected %t", name, actual, test.expected)
		}
	}
}

// A long queue that starts to fill causes the same retransmissions. Only further probes, with closed windows, tell the two apart.
func TestKnownIssueLatencyJumpAfterSurgeCountsAsCongestion(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	if detectCongestion(lightTraffic, trafficPhase{time.Second, time.Millisecond, 0}, latencyJump) {
		t.Error("congestion is true, expected false")
	}
}

// One link has the surge with 20% loss that is detected above. Another carries five times its peak throughout, with 3% loss.
func TestKnownIssueBusyLinkHidesCongestionOfAnother(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	if !detectCongestion(trafficPhase{10 * time.Second, time.Second / 5100, 0.03}, trafficPhase{10 * time.Second, time.Second / 6000, (0.2 + 5*0.03) / 6}) {
		t.Error("congestion is false, expected true")
	}
}

func TestKnownIssueSingleLossSharesCongestionOfAnotherLink(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c, now := &connection{server: &Server{}}, time.Minute
	c.server.linkCongestion.congestionTime.recordEvent(now)
	c.linkState.recordCounts(now, reactor.PacketCounts{SentCount: 1000, LostCount: 1})
	if c.isCongestedSince(now - time.Second) {
		t.Error("a connection that lost 1 of 1,000 packets counts as congested")
	}
}
