// Scheduler renders a film with any number of schedulers and workers, of which any may be killed. The elected scheduler
// submits a job per frame. A worker renders one under a licence, and stores each frame's result exactly once.
// worker.py is the same worker in Python.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
)

const licenceCount = 3

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "comma-separated client addresses")
	frameCount := flag.Int("frames", 0, "be a scheduler of this many frames, instead of a worker")
	ttl := flag.Duration("ttl", client.DefaultTTL, "time until the job of a dead process moves on")
	flag.Parse()
	store, err := client.New(client.Config{Endpoints: []string{*endpoints}, TTL: *ttl})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if *frameCount == 0 {
		log.Print(store.Queue("film/frames").Work(ctx, func(ctx context.Context, job *client.Job) error {
			return renderFrame(ctx, store, job)
		}))
		return
	}
	for ctx.Err() == nil {
		if err = scheduleFrames(ctx, store, *frameCount); err == nil {
			fmt.Println("all frames are submitted")
			return
		}
		log.Print(err)
		time.Sleep(time.Second)
	}
}

// scheduleFrames waits for the leadership, and continues where the previous leader has stopped.
func scheduleFrames(ctx context.Context, store *client.Client, frameCount int) error {
	leader, err := store.Campaign(ctx, "film/scheduler", fmt.Sprint("pid ", os.Getpid()))
	if err != nil {
		return err
	}
	defer leader.Unlock()
	queue := store.Queue("film/frames")
	// Adding 0 reads the counter.
	frame, err := store.Add(leader.Context(), "film/submitted", 0)
	for ; err == nil && frame < int64(frameCount); frame++ {
		item := client.Item{ID: strconv.FormatInt(frame, 10), Value: fmt.Sprint("scene ", frame/24)}
		if _, err = queue.SubmitFenced(leader.Context(), []*client.Lock{leader}, item); err == nil {
			_, err = leader.Commit(leader.Context(), clientv3.OpPut("film/submitted", strconv.FormatInt(frame+1, 10)))
		}
	}
	return errors.Join(err, ctx.Err())
}

// renderFrame returns an error for another attempt.
func renderFrame(ctx context.Context, store *client.Client, job *client.Job) error {
	// A scheduler that dies between its two writes leaves its successor one frame to submit again.
	resultKey := "film/results/" + job.ID
	if result, err := store.Get(ctx, resultKey); err != nil || result.Count > 0 {
		return err
	}
	licence, err := store.Semaphore("film/licences", licenceCount).Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer licence.Unlock()
	select {
	case <-time.After(100 * time.Millisecond): // The rendering.
	case <-licence.Context().Done():
		return context.Cause(licence.Context())
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := job.CompleteFenced(ctx, []*client.Lock{licence}, clientv3.OpPut(resultKey, job.Value+" by Go")); err != nil {
		return err
	}
	fmt.Println("rendered frame", job.ID, "in attempt", job.Attempt)
	return nil
}
