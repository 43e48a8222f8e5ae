package rpc

import (
	"net"
	"strconv"
	"strings"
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
	lossyBurst   = trafficPhase{time.Second, time.Millisecond, 0.2}
	// A jump of the latency makes TCP retransmit for one round trip.
	latencyJump = trafficPhase{600 * time.Millisecond, time.Millisecond, 0.5}
)

// newLinkedConnections returns connections that renew leases. If addressFormat has a verb, each has its own address.
func newLinkedConnections(server *Server, addressFormat string) (connections []*connection) {
	for index := range 2 * minLinkConnectionCount {
		c := &connection{server: server}
		c.remoteAddress = &net.TCPAddr{IP: net.ParseIP(strings.ReplaceAll(addressFormat, "%d", strconv.Itoa(index)))}
		c.enableByteWindowLocked()
		connections = append(connections, c)
	}
	return connections
}

// reportCall assumes that probes are late.
func reportCall(c *connection, now time.Duration, messageBytes int, lossRatio float64) {
	c.server.slowProbeTime.recordEvent(now)
	c.byteWindow.unreportedCallCount, c.byteWindow.unreportedBytes = 1, messageBytes
	c.reportLoadLocked(now)
	c.reportLosses(now, lossSample{lossRatio, 1}, lossSample{lossRatio, 1})
}

func runTraffic(phases []trafficPhase, handleCall func(now time.Duration, phase trafficPhase)) {
	now := time.Minute
	for _, phase := range phases {
		for endTime := now + phase.duration; now < endTime; now += phase.callInterval {
			handleCall(now, phase)
		}
	}
}

func hasSeenCongestion(c *connection) bool { return c.getLink().congestionTime.isAfter(0) }

func detectCongestion(phases ...trafficPhase) bool {
	c := newLinkedConnections(&Server{}, "192.0.2.1")[0]
	runTraffic(phases, func(now time.Duration, phase trafficPhase) { reportCall(c, now, 0, phase.lossRatio) })
	return hasSeenCongestion(c)
}

func TestCongestionNeedsHeavyLossThatLastsOrFollowsSurge(t *testing.T) {
	t.Parallel()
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

// detectCongestionBesideBusyLink runs a surge with 20% loss on one link. Another carries five times its peak throughout, with 3% loss.
func detectCongestionBesideBusyLink(fullAddressFormat, busyAddressFormat string) (isFullLinkCongested, isBusyLinkCongested bool) {
	server := &Server{}
	full, busy := newLinkedConnections(server, fullAddressFormat), newLinkedConnections(server, busyAddressFormat)
	runTraffic([]trafficPhase{lightTraffic, {10 * time.Second, time.Millisecond, 0.2}}, func(now time.Duration, phase trafficPhase) {
		reportCall(full[0], now, 0, phase.lossRatio)
		for range 5 * phase.callInterval / time.Millisecond {
			reportCall(busy[0], now, 0, 0.03)
		}
	})
	return hasSeenCongestion(full[1]), hasSeenCongestion(busy[1])
}

func TestCongestionIsDetectedOnlyOnItsOwnLink(t *testing.T) {
	t.Parallel()
	for fullAddress, busyAddress := range map[string]string{"192.0.2.1": "192.0.2.2", "192.0.2.%d": "198.51.100.%d", "2001:db8::%d": "2001:db8:1::%d"} {
		if isFull, isBusy := detectCongestionBesideBusyLink(fullAddress, busyAddress); !isFull || isBusy {
			t.Errorf("congestion is %t for %s and %t for %s, expected true and false", isFull, fullAddress, isBusy, busyAddress)
		}
	}
}

func TestKnownIssueBusyLinkHidesCongestionInSameSubnet(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	if isFull, _ := detectCongestionBesideBusyLink("192.0.2.%d", "192.0.2.200"); !isFull {
		t.Error("congestion is false, expected true")
	}
}

func TestCongestionSparesIdleLinkAndCoversSharedOne(t *testing.T) {
	t.Parallel()
	for activeCount := 1; activeCount <= 2; activeCount++ {
		server := &Server{}
		hosts := []*connection{newLinkedConnections(server, "192.0.2.1")[0], newLinkedConnections(server, "192.0.2.2")[0], newLinkedConnections(server, "192.0.2.3")[0]}
		runTraffic([]trafficPhase{lightTraffic, {time.Second, time.Millisecond, 0.5}}, func(now time.Duration, phase trafficPhase) {
			for _, c := range hosts[:activeCount] {
				reportCall(c, now, 0, phase.lossRatio)
			}
		})
		if actual := hasSeenCongestion(hosts[2]); actual != (activeCount == 2) {
			t.Errorf("congestion of an idle host beside %d congested ones is %t, expected %t", activeCount, actual, !actual)
		}
	}
}

func TestLargeMessagesDoNotHideSurgeOfSmallCalls(t *testing.T) {
	t.Parallel()
	connections := newLinkedConnections(&Server{}, "192.0.2.%d")
	runTraffic([]trafficPhase{lightTraffic, lossyBurst}, func(now time.Duration, phase trafficPhase) {
		if reportCall(connections[0], now, 0, phase.lossRatio); now%(100*time.Millisecond) == 0 {
			reportCall(connections[1], now, 100_000, 0)
		}
	})
	if !hasSeenCongestion(connections[0]) {
		t.Error("congestion is false, expected true")
	}
}

func TestLinksEndWithTheirLastConnection(t *testing.T) {
	t.Parallel()
	server := &Server{}
	connections := newLinkedConnections(server, "192.0.2.%d")
	for index, c := range connections {
		if actual, expected := len(server.addressLinks.byPrefix), len(connections)-index+1; actual != expected {
			t.Fatalf("%d groups exist after %d connections have left, expected %d", actual, index, expected)
		}
		server.leaveLinks(c.linkState.hostLink)
	}
	if actual := len(server.addressLinks.byPrefix); actual != 0 {
		t.Errorf("%d groups remain, expected none", actual)
	}
}

func TestOnlyHeavyLossSharesCongestion(t *testing.T) {
	t.Parallel()
	for counts, expected := range map[reactor.PacketCounts]bool{{SentCount: 1000, LostCount: 1}: false, {SentCount: 1000, LostCount: 100}: true, {SentCount: 10, LostCount: 1}: true} {
		c, now := newLinkedConnections(&Server{}, "192.0.2.1")[0], time.Minute
		c.server.linkCongestion.congestionTime.recordEvent(now)
		if c.linkState.recordCounts(now, counts); c.isCongestedSince(now-time.Second) != expected {
			t.Errorf("congestion after the loss of %d of %d packets is %t, expected %t", counts.LostCount, counts.SentCount, !expected, expected)
		}
	}
}

// A full link with a short queue shows the same loss, and no delay either.
func TestKnownIssueRandomLossAfterSurgeCountsAsCongestion(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	if detectCongestion(lightTraffic, trafficPhase{time.Second, time.Millisecond, 0}, trafficPhase{time.Second, time.Millisecond, 0.15}) {
		t.Error("congestion is true, expected false")
	}
}

func TestConstantDelayAfterBacklogIsFullQueue(t *testing.T) {
	t.Parallel()
	const delay = 500 * time.Millisecond
	for firstRoundTripTime, expected := range map[time.Duration]bool{delay: true, 4 * delay: false} {
		w := callWindow{pacer: callPacer{minRoundTripTime: reactor.NoDeadline}}
		w.detectLongerPath(firstRoundTripTime, firstRoundTripTime)
		w.pacer.minRoundTripTime = delay
		if actual := w.detectLongerPath(firstRoundTripTime+2*delay, delay); actual != expected {
			t.Errorf("a longer path after a first probe of %v is %t, expected %t", firstRoundTripTime, actual, expected)
		}
	}
}

// The limits last for one round trip, in which calls time out.
func TestKnownIssueLatencyJumpAfterSurgeCountsAsCongestion(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	if detectCongestion(lightTraffic, trafficPhase{time.Second, time.Millisecond, 0}, latencyJump) {
		t.Error("congestion is true, expected false")
	}
}
