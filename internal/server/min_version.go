package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/peer"
)

// ErrAmbiguousContenders stops a replica whose older data needs the operator's choice. It does not wait for that
// choice, because the leases would expire meanwhile.
var ErrAmbiguousContenders = errors.New(
	"`quorate serve` accepts only =data, so first stop every process that holds such a key")

// raiseToMinVersion raises the data of cluster versions 1 to 3, which the replica does not serve, to
// peer.MinClusterVersion. It collects no promises, so a member may be down: the handshake has each member that
// receives the entry promise that version first. It returns nil once the version is applied or ctx has ended.
func (s *server) raiseToMinVersion(ctx context.Context) error {
	const retryInterval = 20 * time.Millisecond
	machine := s.replica.GetMachine()
	for machine.GetVersion() < peer.MinClusterVersion && clock.SleepUnlessDone(ctx, retryInterval) {
		// Before a barrier, the version may be that of a log that is still being replayed.
		if !s.replica.HasLeader() || s.replica.WaitForReadBarrier(ctx) != nil {
			continue
		}
		storedVersion := machine.GetVersion()
		if storedVersion >= peer.MinClusterVersion {
			break
		}
		if _, err := s.config.AmbiguousContenders.SelectContenders(machine.ListAmbiguousContenders()); err != nil {
			return fmt.Errorf("%w\n%w", err, ErrAmbiguousContenders)
		}
		if err := s.transport.PromiseMinVersion(); err != nil {
			return err
		}
		// Any number of members may propose this, and the next iteration repeats a failed attempt.
		if _, err := s.replica.ProposeAndWait(ctx, fsm.BuildVersionCommand(peer.MinClusterVersion)); err == nil {
			s.config.Logger.Info("raised the cluster version of older data",
				"from", storedVersion, "to", peer.MinClusterVersion)
		}
	}
	return nil
}
