// Leader-election campaigns for the role "scheduler" and leads until SIGINT or SIGTERM.
// When the leader resigns or dies, the longest-waiting copy takes over.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os/signal"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "comma-separated client addresses")
	candidate := flag.String("name", "candidate", "value that observers see while this process leads")
	ttlSeconds := flag.Int("ttl", 10, "seconds until a dead leader is replaced")
	flag.Parse()
	store, err := client.New(client.Config{Endpoints: []string{*endpoints}, TTL: time.Duration(*ttlSeconds) * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	// Close resigns.
	if err := errors.Join(leadUntilSignal(store, *candidate), store.Close()); err != nil {
		log.Fatal(err)
	}
}

func leadUntilSignal(store *client.Client, candidate string) error {
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stopSignals()
	leadership, err := store.Campaign(ctx, "scheduler", candidate)
	if err != nil {
		return err
	}
	if _, err := leadership.Commit(ctx, clientv3.OpPut("schedule-owner", candidate)); err != nil {
		return err
	}
	fmt.Printf("%s leads with token %d\n", candidate, leadership.Token)
	select {
	case <-ctx.Done():
		return nil
	case <-leadership.Context().Done():
		return context.Cause(leadership.Context())
	}
}
