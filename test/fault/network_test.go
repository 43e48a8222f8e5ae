package fault

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/test/cluster"
)

var networkCount atomic.Int32

// network is a bridge with one network namespace for each replica and rack proxy. Clients use the bridge's own address.
type network struct {
	t  testing.TB
	id int32
	// rules holds the current nftables rules of each host's input chain.
	rules map[string]string
}

// link is one direction between two hosts.
type link struct{ from, to string }

func createNetwork(t testing.TB) *network {
	n := &network{t: t, id: networkCount.Add(1), rules: map[string]string{}}
	runCommand(t, fmt.Sprintf("link add bridge%d type bridge\naddress add %s/24 dev bridge%[1]d\nlink set bridge%[1]d up\n", n.id, n.getClientHost()), "ip", "-batch", "-")
	for index := range replicaCount + rackProxyCount {
		host, device := n.getHost(index), fmt.Sprintf("veth%d-%d", n.id, index)
		runCommand(t, fmt.Sprintf("netns add %s\nlink add %s type veth peer name eth0 netns %[1]s\nlink set %[2]s master bridge%d up\n", host, device, n.id), "ip", "-batch", "-")
		t.Cleanup(func() { runCommand(t, "", "ip", "netns", "delete", host) })
		runCommand(t, fmt.Sprintf("address add %s/24 dev eth0\nlink set eth0 up\nlink set lo up\n", host), append(buildNamespacePrefix(host), "ip", "-batch", "-")...)
	}
	return n
}

func (n *network) getHost(index int) string {
	return fmt.Sprintf("10.%d.%d.%d", n.id/256, n.id%256, index+1)
}

func (n *network) getClientHost() string { return n.getHost(253) }

func buildNamespacePrefix(host string) []string {
	return []string{"nsenter", "--net=" + filepath.Join(namespaceDirectory, host)}
}

// buildCommandPrefix places a replica on its host. The host's monotonic clocks have a random origin,
// up to a day ahead, so that comparing readings of different replicas fails as it would between machines.
func (n *network) buildCommandPrefix(index int) []string {
	const secondsPerDay = 24 * 60 * 60
	offset := strconv.Itoa(rand.IntN(secondsPerDay))
	return append(buildNamespacePrefix(n.getHost(index)), "unshare", "--time", "--monotonic", offset, "--boottime", offset)
}

// dropPackets replaces the rules, so that the links silently lose lossPercent of their packets.
func (n *network) dropPackets(lossPercent int, links ...link) {
	rules := map[string]string{}
	for _, l := range links {
		rule := fmt.Sprintf("ip saddr %s ip daddr %s numgen random mod 100 <= %d drop;", l.from, l.to, lossPercent-1)
		// Filtering at the receiver keeps the sender's kernel unaware of the loss.
		rules[l.to] += rule
	}
	for index := range replicaCount + rackProxyCount {
		if host := n.getHost(index); rules[host] != n.rules[host] {
			script := fmt.Sprintf("flush ruleset\ntable ip faults { chain input { type filter hook input priority 0; %s }; }\n", rules[host])
			runCommand(n.t, script, append(buildNamespacePrefix(host), "nft", "-f", "-")...)
		}
	}
	n.rules = rules
}

func (n *network) cutLinks(links ...link) { n.dropPackets(100, links...) }

func (n *network) restoreLinks() { n.cutLinks() }

// listLinks returns the links from every sender to every receiver.
func listLinks(senders, receivers []*cluster.Replica) (links []link) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			links = append(links, link{from: sender.Host, to: receiver.Host})
		}
	}
	return links
}

func listLinksBetween(first, second []*cluster.Replica) []link {
	return append(listLinks(first, second), listLinks(second, first)...)
}

func formatNames(replicas []*cluster.Replica) string {
	var names []string
	for _, replica := range replicas {
		names = append(names, replica.Name)
	}
	return strings.Join(names, ",")
}
