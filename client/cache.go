package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// maxCacheLag is how long a cache counts as current after the start of a read whose revision it has reached.
const maxCacheLag = 3 * progressInterval

// Cache is a local copy of the keys under a prefix. It is always their exact state at one revision, which never decreases within one cluster.
type Cache struct {
	client        *Client
	key, rangeEnd string
	// cluster is the one whose revision the cache shows.
	cluster *cluster

	mutex    sync.RWMutex
	values   map[string]string
	revision int64
	// currentUntil is a readClock time.
	currentUntil time.Duration
	// samples are those whose revisions the cache has not reached, oldest first.
	samples []revisionSample
	err     error
	// changed is closed and replaced when values changes.
	changed chan struct{}
}

// revisionSample says that every change before sendTime, a readClock time, has at most revision.
// A progress notice cannot say that: it may have waited behind events for any time.
type revisionSample struct {
	sendTime time.Duration
	revision int64
}

// CacheStatus says how recent a Cache is.
type CacheStatus struct {
	// Revision is the revision of the store that the cache shows.
	Revision int64
	// IsCurrent is true if a linearizable read has shown that the cache has every change that is older than three seconds.
	IsCurrent bool
	// Err says why the cache must list its keys again, which it keeps trying, or why it has stopped.
	Err error
}

// Snapshot is a copy of a Cache's content.
type Snapshot struct {
	CacheStatus
	Values map[string]string
	// Changed is closed when the cache's values change.
	Changed <-chan struct{}
}

// NewCache reads the keys under prefix, and follows their changes until ctx ends or the Client is closed.
func (c *Client) NewCache(ctx context.Context, prefix string) (*Cache, error) {
	cache := &Cache{client: c, key: cmp.Or(prefix, "\x00"), rangeEnd: clientv3.GetPrefixRangeEnd(prefix), changed: make(chan struct{})}
	err := cache.listKeys(ctx)
	if errors.Is(err, ErrClusterChanged) {
		err = cache.listKeys(ctx)
	}
	if err != nil {
		return nil, err
	}
	go cache.followChanges(ctx)
	return cache, nil
}

// Get returns the value of key, which includes the prefix.
func (c *Cache) Get(key string) (value string, exists bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	value, exists = c.values[key]
	return value, exists
}

// GetStatus returns the cache's revision and whether it is current.
func (c *Cache) GetStatus() CacheStatus {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.getStatusLocked()
}

// GetSnapshot copies all values at one revision.
func (c *Cache) GetSnapshot() Snapshot {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return Snapshot{CacheStatus: c.getStatusLocked(), Values: maps.Clone(c.values), Changed: c.changed}
}

func (c *Cache) getStatusLocked() CacheStatus {
	return CacheStatus{Revision: c.revision, IsCurrent: c.err == nil && readClock() < c.currentUntil, Err: c.err}
}

// followChanges is the only writer of the values and the revision, so it reads them without the mutex.
func (c *Cache) followChanges(ctx context.Context) {
	ctx, cancel := joinContexts(ctx, c.client.connection.ctx)
	defer cancel(nil)
	delay := maxRetryDelay
	for err := error(nil); ; err = c.listKeys(ctx) {
		if err == nil {
			w := &watcher{key: []byte(c.key), rangeEnd: []byte(c.rangeEnd), revision: c.revision}
			w.observedRevision, w.waitsAtWatchLimit = c.revision, true
			w.handleEvents = func(events []*mvccpb.Event) bool {
				c.applyEvents(events, w.revision)
				return false
			}
			watchCtx, stopSampling := context.WithCancelCause(c.cluster.bindContext(ctx))
			var sampler sync.WaitGroup
			sampler.Go(func() { stopSampling(c.sampleRevisions(watchCtx)) })
			startTime := readClock()
			err = c.client.connection.runWatcher(watchCtx, w)
			if readClock()-startTime > maxListingDelay {
				delay = maxRetryDelay
			}
			stopSampling(nil)
			sampler.Wait()
		}
		c.mutex.Lock()
		c.err = err
		c.mutex.Unlock()
		if !sleepUnlessDone(ctx, chooseRetryDelay(delay, 0)) {
			return
		}
		delay = increaseListingDelay(delay)
	}
}

// sampleRevisions returns nil at the end of ctx, or the error of checkRevision.
func (c *Cache) sampleRevisions(ctx context.Context) error {
	for sendTime := c.currentUntil - maxCacheLag; sleepUnlessDone(ctx, sendTime+progressInterval-readClock()); {
		sendTime = readClock()
		cachedRevision := c.GetStatus().Revision
		readCtx, cancel := context.WithTimeout(ctx, maxCacheLag)
		response, err := c.client.Get(readCtx, c.key, clientv3.WithCountOnly())
		if cancel(); err == nil {
			if err := checkRevision(response.Header.Revision, cachedRevision); err != nil {
				return err
			}
			c.mutex.Lock()
			c.samples = append(c.samples, revisionSample{sendTime: sendTime, revision: response.Header.Revision})
			c.consumeSamplesLocked()
			c.mutex.Unlock()
		}
	}
	return nil
}

func (c *Cache) consumeSamplesLocked() {
	for now := readClock(); len(c.samples) > 0; c.samples = c.samples[1:] {
		if oldest := c.samples[0]; oldest.revision <= c.revision {
			c.currentUntil = oldest.sendTime + maxCacheLag
		} else if now < oldest.sendTime+maxCacheLag {
			return
		}
	}
}

func (c *Cache) listKeys(ctx context.Context) error {
	source, err := c.client.connection.waitForCluster(ctx)
	if err != nil {
		return err
	}
	c.cluster, ctx = source, source.bindContext(ctx)
	startTime := readClock()
	keys := listing{client: c.client, key: c.key, rangeEnd: c.rangeEnd}
	keys.expectsCompaction = errors.Is(c.err, rpctypes.ErrCompacted) && len(c.values) > pageKeyCount
	values, revision, err := keys.readValues(ctx)
	if err != nil {
		return clientv3.ContextError(ctx, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !maps.Equal(c.values, values) {
		c.signalChangeLocked()
	}
	c.values, c.revision, c.currentUntil, c.samples, c.err = values, revision, startTime+maxCacheLag, nil, nil
	return nil
}

func (c *Cache) applyEvents(events []*mvccpb.Event, revision int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.revision = revision
	if c.consumeSamplesLocked(); len(events) == 0 {
		return
	}
	for _, event := range events {
		applyEvent(c.values, event)
	}
	c.signalChangeLocked()
}

func (c *Cache) signalChangeLocked() {
	close(c.changed)
	c.changed = make(chan struct{})
}
