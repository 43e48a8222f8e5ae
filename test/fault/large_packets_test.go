package fault

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"quorate/test/cluster"
)

// dropLargePackets silently drops the jumbo frames on links. Hellos and heartbeats pass.
func (n *network) dropLargePackets(links ...link) {
	for _, l := range links {
		script := fmt.Sprintf("table ip mtu { chain input { type filter hook input priority 0; ip saddr %s meta length > 4000 drop; }; }\n", l.from)
		runCommand(n.t, script, append(buildNamespacePrefix(l.to), "nft", "-f", "-")...)
	}
}

func TestWritesCommitWhenLinkOfLeaderDropsLargePackets(t *testing.T) {
	t.Parallel()
	// Heartbeats overtake a value of this size.
	const valueBytes = 1 << 20
	for _, readMode := range readModes {
		for direction, selectLinks := range map[string]func(leaders, followers []*cluster.Replica) []link{
			"outgoing": listLinks, "both": listLinksBetween,
			"incoming": func(leaders, followers []*cluster.Replica) []link { return listLinks(followers, leaders) },
		} {
			t.Run(readMode+","+direction, func(t *testing.T) {
				t.Parallel()
				clusterSlots <- struct{}{}
				t.Cleanup(func() { <-clusterSlots })
				n := createNetwork(t)
				c := cluster.New(t, cluster.Options{GetHost: n.getHost, GetCommandPrefix: n.buildCommandPrefix, Flags: []string{"--read-mode", readMode}})
				for index, replica := range c.Replicas {
					runCommand(t, "", "ip", "link", "set", fmt.Sprintf("veth%d-%d", n.id, index), "mtu", "9000")
					runCommand(t, "", append(buildNamespacePrefix(replica.Host), "ip", "link", "set", "eth0", "mtu", "9000")...)
				}
				c.StartAll()
				leader := c.WaitForLeader()
				followers := c.ListReplicasExcept(leader)
				client, value := followers[0].NewClient(), make([]byte, valueBytes)
				rand.Read(value)
				n.dropLargePackets(selectLinks([]*cluster.Replica{leader}, followers)...)
				startTime := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), 20*electionTimeout)
				defer cancel()
				for _, err := client.Put(ctx, "key", string(value)); err != nil; _, err = client.Put(ctx, "key", string(value)) {
					if ctx.Err() != nil {
						t.Fatalf("no put of %d bytes committed within %v: %v", valueBytes, time.Since(startTime), err)
					}
				}
				t.Logf("the put committed after %v", time.Since(startTime))
			})
		}
	}
}
