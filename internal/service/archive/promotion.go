package archive

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/netaddr"
)

const (
	// probeTimeout exceeds the round trip between two sites.
	probeTimeout = time.Second
	// lastWriteDelay leaves time for the last segment of a cluster that has just stopped.
	lastWriteDelay = 3 * segmentInterval
	// minFinalReadTimeout keeps a store that was lost with the cluster from delaying the promotion. It applies to each object.
	minFinalReadTimeout = 3 * time.Second
)

// PromotionOptions lists what the operator accepts.
type PromotionOptions struct {
	// IsForced promotes although the former cluster may still run.
	IsForced bool `json:"force"`
	// AcceptsDataLoss promotes although the standby has not read the archive to its end.
	AcceptsDataLoss bool `json:"accept_data_loss"`
}

// PreparePromotion reads the rest of the archive, and returns the state unless options forbid the promotion.
// The Standby stays usable until the caller changes that state. seeds are the members of the new cluster.
func (s *Standby) PreparePromotion(ctx context.Context, options PromotionOptions, seeds raft.Membership) (*fsm.Machine, error) {
	if s.follower != nil && !options.IsForced {
		if names := listAnsweringMembers(ctx, s.follower.Membership, seeds); len(names) > 0 {
			return nil, fmt.Errorf("the former cluster still answers at %s: stop its replicas, or pass --force "+
				"if no client can reach them; two clusters would grant the same locks", strings.Join(names, ", "))
		}
	}
	s.RetryBases()
	var growthDeadline time.Duration
	for s.follower != nil {
		readTime := clock.ReadBootTime()
		err := s.readToEnd(ctx, options)
		s.publishStatus(err)
		if growthDeadline == 0 {
			growthDeadline = clock.ReadBootTime() + lastWriteDelay
		}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case s.follower == nil:
		case err != nil && !options.AcceptsDataLoss:
			return nil, fmt.Errorf("the standby has not reached the end of the archive: %w; "+
				"repair the archive and try again, or pass --accept-data-loss to promote the state that it has", err)
		case options.IsForced || s.growth.isQuiet(readTime):
			return s.follower.Machine, nil
		case s.growth.changeTime > growthDeadline:
			return nil, fmt.Errorf("the archive still grows, so cluster %x runs: stop its replicas, or pass --force "+
				"if no client can reach them; two clusters would grant the same locks", s.follower.archive.ClusterID)
		default:
			clock.SleepUnlessDone(ctx, standbyPollInterval)
		}
	}
	return nil, fmt.Errorf("the standby has no state: %s", s.GetStatus().Problem)
}

// readToEnd also loads a base that is ahead of the log, and one behind a gap or a bad object unless options accept that loss.
func (s *Standby) readToEnd(ctx context.Context, options PromotionOptions) error {
	hasNewerBase, err := s.readLogToEnd(ctx)
	if !hasNewerBase && (s.follower == nil || !s.isBlocked || options.AcceptsDataLoss) {
		return err
	}
	if baseErr := s.loadNewerBase(ctx); baseErr != nil {
		return errors.Join(err, baseErr)
	}
	_, err = s.readLogToEnd(ctx)
	return err
}

func (s *Standby) readLogToEnd(ctx context.Context) (hasNewerBase bool, err error) {
	timer, ctx := clock.StartProgressTimer(ctx, max(minFinalReadTimeout, s.growth.getScaledInterval()))
	follower := s.follower
	follower.observeProgress = timer.RecordProgress
	defer func() {
		follower.observeProgress = nil
		err = timer.FinishOperation(err)
	}()
	if err := s.applySegments(ctx); err != nil {
		return false, err
	}
	timer.RecordProgress()
	bases, err := follower.archive.listOwnBases(ctx)
	return len(bases) > 0 && bases[len(bases)-1].Index > follower.Position.Index, err
}

// listAnsweringMembers needs no credentials: a member answers if it accepts a connection, as a frozen one also does.
// It skips the members whose peer address now belongs to one of seeds.
func listAnsweringMembers(ctx context.Context, members, seeds raft.Membership) (descriptions []string) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, member := range members {
		if slices.ContainsFunc(seeds, func(seed raft.Member) bool { return seed.PeerAddress == member.PeerAddress }) {
			continue
		}
		for _, address := range []string{member.PeerAddress, member.ClientAddress} {
			probes.Go(func() {
				conn, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", netaddr.StripScheme(address))
				if err != nil {
					return
				}
				conn.Close()
				mutex.Lock()
				defer mutex.Unlock()
				descriptions = append(descriptions, fmt.Sprintf("%s (%s)", address, member.Name))
			})
		}
	}
	probes.Wait()
	slices.Sort(descriptions)
	return descriptions
}
