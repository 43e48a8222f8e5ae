package client

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Close releases all locks, closes all sessions and stops all caches. After an error, the leases expire by themselves.
// Only the jobs that Claim, TryClaim or AdoptJob has returned use an attempt.
func (c *Client) Close() error {
	defer c.connection.cancel(ErrClosed)
	deadline := readClock() + releaseTimeout
	sessions, workers := c.endSessions()
	// A revocation counts as an attempt, and would pass the item from one closing worker to the next.
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout/2)
	defer cancel()
	for _, worker := range workers {
		select {
		case <-worker.released:
		case <-ctx.Done():
		}
	}
	var closers errgroup.Group
	for _, s := range sessions {
		closers.Go(func() error { return s.closeWithin(min(s.getReleaseTimeout(), deadline-readClock())) })
	}
	return closers.Wait()
}

// endSessions ends all contexts, and starts the release of the workers whose claims are no attempts.
func (c *Client) endSessions() (sessions []*Session, workers []*Lock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sessions = slices.Collect(maps.Keys(c.sessions))
	c.sessions = nil
	for _, s := range sessions {
		for l := range s.locks {
			if l.form == formWorker && l.session.Load() == s && (l.period.Load() == nil || l.isRunByWork) {
				workers = append(workers, l)
			}
		}
	}
	for _, l := range workers {
		if l.ctx.Err() == nil {
			l.isUnused.Store(true)
		}
		l.cancel(ErrClosed)
		// Without a token, the call that waits for the response starts the release.
		if l.id.token != 0 {
			l.startReleaseLocked()
		}
	}
	for _, s := range sessions {
		s.endSessionLocked(ErrClosed)
	}
	return sessions, workers
}
