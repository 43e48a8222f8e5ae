package proxy

import (
	"regexp"
	"slices"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

var newContext = testutil.NewContext

// startTiers starts two rack proxies, and a host proxy behind them.
func startTiers(c *cluster.Cluster) (host *cluster.Endpoint, racks []*cluster.Endpoint) {
	racks = []*cluster.Endpoint{c.StartProxy("--cores", "2"), c.StartProxy("--cores", "2")}
	return c.StartProxyTo([]string{racks[0].ClientAddress, racks[1].ClientAddress}), racks
}

var upstreamPattern = regexp.MustCompile(`msg="using upstream" endpoint=(\S+)`)

// getUpstreamAddress returns the address to which the first poller of proxy sends its reads.
func getUpstreamAddress(proxy *cluster.Endpoint) string {
	matches := upstreamPattern.FindAllStringSubmatch(proxy.ReadLog(), -1)
	return matches[len(matches)-1][1]
}

func findUpstream(proxy *cluster.Endpoint, candidates []*cluster.Endpoint) *cluster.Endpoint {
	address := getUpstreamAddress(proxy)
	return candidates[slices.IndexFunc(candidates, func(candidate *cluster.Endpoint) bool { return candidate.ClientAddress == address })]
}
