package fleet

import (
	"context"
	"fmt"
	"slices"

	"quorate/internal/bench/driver"
)

// loseHosts ends a third of this process's hosts at once, and waits until their leases have expired.
// The remaining hosts take over their requests.
func (f *fleet) loseHosts(ctx context.Context) error {
	abandoned := make([][]*lease, len(f.shards))
	f.visitShards(func(s *fleetShard) { abandoned[s.Index] = s.loseHosts() })
	timeout := f.leaseTTL + f.ExpiryTolerance + driver.SetupTimeout
	remainingCount := f.run.WaitUntilZero(ctx, timeout, func(shard *driver.Shard) int {
		abandoned[shard.Index] = slices.DeleteFunc(abandoned[shard.Index], (*lease).hasEnded)
		return len(abandoned[shard.Index])
	})
	if remainingCount > 0 {
		return fmt.Errorf("%d leases of the lost hosts were not seen to expire", remainingCount)
	}
	return nil
}

// loseHosts removes the last third of the shard's hosts, but never its only one, and returns their live leases.
func (s *fleetShard) loseHosts() (abandoned []*lease) {
	endHost := s.getHost(len(s.workers))
	lostCount := max(0, min(endHost/3-s.firstHost/3, endHost-s.firstHost-1))
	survivorCount := len(s.workers) - lostCount*s.fleet.WorkersPerHost
	for _, lost := range s.workers[survivorCount:] {
		if lost.lease.state == leaseLive {
			lost.lease.hasUnknownRenewal = lost.lease.hasUnknownRenewal || len(lost.lease.renewals) > 0
			lost.lease.abandonLease()
			abandoned = append(abandoned, lost.lease)
		} else {
			lost.lease.stopRenewals()
		}
		lost.watcher.stopWatches()
		lost.link.Close()
	}
	s.workers = slices.Clip(s.workers[:survivorCount])
	return abandoned
}
