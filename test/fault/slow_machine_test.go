package fault

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"quorate/internal/bench/driver"
	"quorate/internal/testutil"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

// slowdown makes one machine slow without stopping it.
type slowdown func(h *harness, target *cluster.Endpoint) (undo func())

const narrowLinkIndex = 2

var slowdowns = []slowdown{
	func(h *harness, target *cluster.Endpoint) func() {
		const delay = 50 * time.Millisecond
		h.logStep("delay the packets of %s by %v", target.Name, delay)
		removeDelay, startTime := h.network.delayOutput(target.Host, delay), time.Now()
		testutil.RequireResult(net.DialTimeout("tcp", target.ClientAddress, cluster.Timeout))(h.t).Close()
		if roundTrip := time.Since(startTime); roundTrip < delay {
			h.t.Fatalf("round trip to %s is %v, expected at least %v", target.Name, roundTrip, delay)
		}
		return removeDelay
	},
	func(h *harness, target *cluster.Endpoint) func() {
		h.logStep("lose 3%% of the packets of %s", target.Name)
		links := []link{{from: h.network.getClientHost(), to: target.Host}}
		for index := range replicaCount + rackProxyCount {
			links = append(links, link{from: h.network.getHost(index), to: target.Host}, link{from: target.Host, to: h.network.getHost(index)})
		}
		h.network.dropPackets(3, links...)
		return h.network.restoreLinks
	},
	narrowLinkIndex: func(h *harness, target *cluster.Endpoint) func() {
		h.logStep("limit the link of %s to 256 kbit/s", target.Name)
		return h.network.limitOutput(target.Host, 256)
	},
	func(h *harness, target *cluster.Endpoint) func() {
		h.logStep("limit %s to 2%% of a core", target.Name)
		return target.LimitCPU(0.02)
	},
}

// slowReplicas gives each target a random slowdown.
func (h *harness) slowReplicas(duration time.Duration, targets ...*cluster.Replica) {
	var undoFunctions []func()
	for index, slowdownIndex := range h.random.Perm(len(slowdowns))[:len(targets)] {
		undoFunctions = append(undoFunctions, slowdowns[slowdownIndex](h, &targets[index].Endpoint))
	}
	h.holdFault(duration, targets...)
	for _, undo := range undoFunctions {
		undo()
	}
	h.restoreCluster()
}

// runSlowdowns calls injectFault with each slowdown and the running replicas, the leader first.
func runSlowdowns(t *testing.T, injectFault func(h *harness, slowdownIndex int, replicas []*cluster.Replica)) {
	t.Parallel()
	for name, deadCount := range map[string]int{"alone": 0, "beside a dead replica": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(h *harness) {
				killReplicas(h.shuffleReplicas(1)[:deadCount]...)
				for slowdownIndex := range slowdowns {
					replicas := slices.DeleteFunc(h.shuffleReplicas(0), func(replica *cluster.Replica) bool { return !replica.IsRunning() })
					injectFault(h, slowdownIndex, replicas)
					h.waitForWrites(replicas...)
				}
			})
		})
	}
}

func TestSlowLeader(t *testing.T) {
	runSlowdowns(t, func(h *harness, slowdownIndex int, replicas []*cluster.Replica) {
		defer slowdowns[slowdownIndex](h, &replicas[0].Endpoint)()
		time.Sleep(faultDuration)
		h.waitForWrites(replicas[1:]...)
	})
}

func TestSlowFollower(t *testing.T) {
	runSlowdowns(t, func(h *harness, slowdownIndex int, replicas []*cluster.Replica) {
		lastIndex := len(replicas) - 1
		defer slowdowns[slowdownIndex](h, &replicas[lastIndex].Endpoint)()
		time.Sleep(faultDuration)
		h.waitForWrites(replicas[:lastIndex]...)
	})
}

// The host proxy may be using either rack proxy, so each is slow in turn. Clients that cannot leave it must be served too.
func TestSlowRackProxy(t *testing.T) { runSlowRackProxy(t, true) }

func TestKnownIssueWatchEventsOnNarrowLinkDelayResponses(t *testing.T) {
	testutil.ExpectFailure(t)
	runSlowRackProxy(t, false)
}

func runSlowRackProxy(t *testing.T, exemptsWatchingClient bool) {
	runSlowdowns(t, func(h *harness, slowdownIndex int, _ []*cluster.Replica) {
		for _, rackProxy := range h.rackProxies {
			pinnedClient := h.newWorkerClient(rackProxy)
			undo := slowdowns[slowdownIndex](h, rackProxy)
			time.Sleep(faultDuration / rackProxyCount)
			addresses := h.listProxyAddresses()
			if exemptsWatchingClient && slowdownIndex == narrowLinkIndex {
				// The events that its recording client watches exceed the link, and its responses wait behind them in the same socket.
				addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == rackProxy.ClientAddress })
			}
			h.waitForWritesAt(addresses...)
			for range requiredWriteCount {
				cluster.WaitUntil(h.t, rackProxy.Name+" serves a light client", func() error {
					ctx, cancel := context.WithTimeout(h.t.Context(), audit.RequestTimeout)
					defer cancel()
					_, err := pinnedClient.Put(ctx, driver.KeyPrefix+"pinned", "")
					return err
				})
			}
			undo()
		}
	})
}
