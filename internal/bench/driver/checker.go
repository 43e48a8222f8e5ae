package driver

import (
	"sync"
	"time"

	"quorate/internal/bench/report"
)

const (
	// checkDelay is how long items collect before the checker is woken, which costs the shard a system call.
	checkDelay = 5 * time.Millisecond
	// maxQueuedBatches bounds a checker's backlog. Its shard then waits, which shows as send lag.
	maxQueuedBatches = 256
)

// Checker runs the checks of one shard's items on another thread, in order, so that a burst of them does not delay
// the shard's requests. Its methods must be called in a callback of that shard.
type Checker[Item any] struct {
	owner *Shard
	// shard has only a recorder. check sets its Now to the item's arrival before it records a latency.
	shard *Shard
	check func(shard *Shard, item *Item)
	// pending has not been passed to the goroutine, which returns each batch to spare.
	pending       []Item
	queued, spare chan []Item
	unchecked     sync.WaitGroup
}

// NewChecker starts a checker for owner. It must be called during setup.
func NewChecker[Item any](owner *Shard, check func(shard *Shard, item *Item)) *Checker[Item] {
	run := owner.Run
	c := &Checker[Item]{
		owner: owner, shard: &Shard{Index: owner.Index, Run: run, recorder: report.NewRecorder()}, check: check,
		queued: make(chan []Item, maxQueuedBatches), spare: make(chan []Item, maxQueuedBatches),
	}
	run.checkerShards = append(run.checkerShards, c.shard)
	run.checkers.Go(c.checkBatches)
	return c
}

// AddItem queues item.
func (c *Checker[Item]) AddItem(item Item) {
	if len(c.pending) == 0 {
		c.owner.ScheduleTimer(c.owner.Now+checkDelay, c)
	}
	c.pending = append(c.pending, item)
}

// HandleTimer passes the pending items to the goroutine.
func (c *Checker[Item]) HandleTimer(time.Duration) {
	if len(c.pending) == 0 {
		return
	}
	c.unchecked.Add(1)
	c.queued <- c.pending
	select {
	case c.pending = <-c.spare:
	default:
		c.pending = nil
	}
}

// CheckAllItems returns when every item is checked. Until the next AddItem, the caller may use the checks' state.
func (c *Checker[Item]) CheckAllItems() {
	c.unchecked.Wait()
	c.checkItems(c.pending)
	c.pending = c.pending[:0]
}

func (c *Checker[Item]) checkBatches() {
	for {
		select {
		case <-c.owner.Run.pacersStopped:
			return
		case batch := <-c.queued:
			c.checkItems(batch)
			c.unchecked.Done()
			select {
			case c.spare <- batch[:0]:
			default:
			}
		}
	}
}

func (c *Checker[Item]) checkItems(items []Item) {
	c.shard.RunFunction(func() {
		for index := range items {
			c.check(c.shard, &items[index])
		}
	})
}
