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
	"strings"
	"syscall"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

const electionName = "scheduler"

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "comma-separated client addresses")
	candidate := flag.String("name", "candidate", "value that observers see while this process leads")
	ttlSeconds := flag.Int("ttl", 10, "seconds until a dead leader is replaced")
	flag.Parse()
	if err := runCandidate(strings.Split(*endpoints, ","), *candidate, *ttlSeconds); err != nil {
		log.Fatal(err)
	}
}

func runCandidate(endpoints []string, candidate string, ttlSeconds int) error {
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stopSignals()
	client, err := clientv3.NewFromURLs(endpoints)
	if err != nil {
		return err
	}
	defer client.Close()
	// Closing the session revokes its lease, which resigns.
	session, err := concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds))
	if err != nil {
		return err
	}
	defer session.Close()

	election := concurrency.NewElection(session, electionName)
	if err := election.Campaign(ctx, candidate); err != nil {
		return err
	}
	// The library's Campaign can return after the lease has ended, so every write of a leader is fenced.
	isLeader := clientv3.Compare(clientv3.CreateRevision(election.Key()), "=", election.Rev())
	result, err := client.Txn(ctx).If(isLeader).Then(clientv3.OpPut("schedule-owner", candidate)).Commit()
	if err != nil {
		return err
	}
	if !result.Succeeded {
		return errors.New("lease ended during the campaign")
	}
	fmt.Printf("%s leads with token %d\n", candidate, election.Rev())

	select {
	case <-ctx.Done():
		return nil
	case <-session.Done():
		return errors.New("lease ended, leadership lost")
	}
}
