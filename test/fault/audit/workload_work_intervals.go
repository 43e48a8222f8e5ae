package audit

import (
	"context"
	"time"

	"quorate/client"
)

// workerCountPerLock gives every holder a waiter.
const workerCountPerLock = 3

// startLongHolders starts workers of package client that hold a lock most of the time, and use all the time that they have to stop.
// With shortTTL, an election often ends between the end of a lock's context and the expiry of its lease.
func (r *Recorder) startLongHolders(ctx context.Context) error {
	config := r.buildLibraryConfig(shortTTL)
	config.Endpoints = r.config.Replicas
	library, err := client.New(config)
	if err != nil {
		return err
	}
	r.longHolderLibrary = library
	for range workerCountPerLock {
		r.workers.Go(func() {
			for sleepFor(ctx, retryInterval) {
				r.workUnderLock(ctx, library)
			}
		})
	}
	return nil
}

func (r *Recorder) workUnderLock(ctx context.Context, library *client.Client) {
	lock, err := library.Lock(ctx, r.prefix+"work")
	if err != nil {
		return
	}
	defer lock.Unlock()
	interval := Acquisition{Lock: lock.Name + "/", Key: lock.Key, Style: Library, Token: lock.Token, HoldStart: r.ReadClock()}
	select {
	case <-ctx.Done():
	case <-time.After(shortTTL):
	case <-lock.Context().Done():
		sleepFor(ctx, lock.GetRemainingTTL())
	}
	interval.HoldEnd = r.ReadClock() + min(lock.GetRemainingTTL(), 0)
	r.updateHistory(func(history *History) { history.WorkIntervals = append(history.WorkIntervals, interval) })
}
