package e2e

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"syscall"
	"testing"
	"time"

	"quorate/test/cluster"
)

// waitForReports waits until `quorate status` succeeds, and its output and the first replica's metrics match all patterns.
func waitForReports(t *testing.T, c *cluster.Cluster, patterns ...string) {
	t.Helper()
	cluster.WaitUntil(t, "the status and the metrics match", func() error {
		output, err := c.RunQuorate("status")
		output += string(c.Replicas[0].FetchPage("/metrics"))
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(output) {
				return fmt.Errorf("%s has no match in %.1500s", pattern, output)
			}
		}
		return err
	})
}

func TestSlowPreferredLeaderIsReplacedAndNamed(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Flags: []string{"--leader-zone", "west"}})
	for index, zone := range []string{"east", "east", " west\r\n"} {
		c.Replicas[index].Arguments = append(c.Replicas[index].Arguments, "--zone", zone)
	}
	c.StartAll()
	waitForReports(t, c, `n3 .* leader .* west +ok`, `warning: losing zone "east" would lose the quorum`, `cluster_critical_zones 1`)

	var throttling sync.WaitGroup
	defer throttling.Wait()
	ctx, stopThrottling := context.WithCancel(t.Context())
	defer stopThrottling()
	throttling.Go(func() {
		for ctx.Err() == nil {
			c.Replicas[2].SendSignal(syscall.SIGSTOP)
			time.Sleep(300 * time.Millisecond)
			c.Replicas[2].Resume()
			time.Sleep(50 * time.Millisecond)
		}
	})
	waitForReports(t, c, ` leader .* east `, `n3 .* west +slow`, `warning: n3: slow`, `member_slow\{member="n3"\} 1`)
}
