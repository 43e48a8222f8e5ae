package locks

import (
	"context"
	"errors"

	"quorate/client"
	"quorate/internal/bench/driver"
	"quorate/internal/platform/clock"
)

func (p packageClient) submitItems(
	queueName string, shard *driver.Shard, values [][]byte, finish func([][]byte, error),
) {
	items := make([]client.Item, len(values))
	for index, value := range values {
		items[index].Value = string(value)
	}
	p.goroutines.Go(func() {
		submissions, err := p.client.Queue(queueName).Submit(p.waitCtx, items...)
		var ids [][]byte
		for _, submission := range submissions {
			ids = append(ids, []byte(submission.ID))
		}
		shard.RunFunction(func() {
			if err != nil {
				shard.CountError(err)
			}
			finish(ids, err)
		})
	})
}

// packageWorker runs client.Queue.Work on a goroutine.
type packageWorker struct {
	queue  *workQueue
	shard  *driver.Shard
	client *client.Client
	// loadStarted is closed by startLoad. stopWork ends the context of Work, so that it claims no further job.
	loadStarted chan struct{}
	stopWork    context.CancelFunc
}

func (p packageClient) newWorker(queue *workQueue, shard *driver.Shard) worker {
	return &packageWorker{queue: queue, shard: shard, client: p.client, loadStarted: make(chan struct{})}
}

func (w *packageWorker) startWork() {
	q := w.queue
	ctx, cancel := context.WithCancel(q.waitCtx)
	w.stopWork = cancel
	q.goroutines.Go(func() {
		defer q.activeCount.Add(-1)
		defer cancel()
		for ctx.Err() == nil {
			err := w.client.Queue(q.name).Work(ctx, w.runJob)
			if ctx.Err() == nil || q.waitCtx.Err() != nil {
				q.items.hasUnseenClaims.Store(true)
			}
			if ctx.Err() == nil {
				w.shard.RunFunction(func() { w.shard.CountError(err) })
				clock.SleepUnlessDone(ctx, lockRetryDelay)
			}
		}
	})
}

func (w *packageWorker) startLoad() { close(w.loadStarted) }

// cancelWait has nothing to do, because waitCtx has ended.
func (*packageWorker) cancelWait() {}

func (w *packageWorker) runJob(ctx context.Context, job *client.Job) error {
	q := w.queue
	shard := w.shard
	claimed := claim{
		id: []byte(job.ID), value: []byte(job.Value), attempt: int64(job.Attempt), token: job.Token,
		isLeaseValid: func() bool { return job.Context().Err() == nil },
	}
	var serial uint64
	shard.RunFunction(func() { serial = q.items.recordClaim(shard, claimed) })
	select {
	case <-w.loadStarted:
	case <-ctx.Done():
	}
	if q.HoldTime > 0 {
		clock.SleepUnlessDone(ctx, q.HoldTime)
	}
	shard.RunFunction(func() {
		if !shard.IsLoading {
			w.stopWork()
		}
	})
	startTime := clock.ReadMonotonic()
	err := job.Complete(job.Context())
	outcome := itemCompleted
	if errors.Is(err, client.ErrOutcomeUnknown) {
		outcome = itemOutcomeUnknown
	} else if err != nil {
		outcome = itemReturned
	}
	shard.RunFunction(func() {
		if err != nil {
			q.items.hasUnseenClaims.Store(true)
			shard.CountError(err)
		}
		q.recordOutcome(shard, serial, job.Token, outcome, startTime)
	})
	return err
}
