// Fenced-worker increments a counter under a lock. Any number of copies may run at once:
// no increment is lost, even if a copy is paused for longer than its lease.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "comma-separated client addresses")
	jobCount := flag.Int("jobs", 10, "number of increments")
	flag.Parse()
	store, err := client.New(client.Config{Endpoints: []string{*endpoints}})
	if err != nil {
		log.Fatal(err)
	}
	for index := 0; index < *jobCount && err == nil; index++ {
		err = incrementCounter(store)
	}
	if err := errors.Join(err, store.Close()); err != nil {
		log.Fatal(err)
	}
}

func incrementCounter(store *client.Client) error {
	lock, err := store.Lock(context.Background(), "locks/counter")
	if err != nil {
		return err
	}
	defer lock.Unlock()
	response, err := store.Get(lock.Context(), "counter")
	if err != nil {
		return err
	}
	counter := 0
	if len(response.Kvs) > 0 {
		if counter, err = strconv.Atoi(string(response.Kvs[0].Value)); err != nil {
			return err
		}
	}
	if _, err := lock.Commit(lock.Context(), clientv3.OpPut("counter", strconv.Itoa(counter+1))); err != nil {
		return err
	}
	fmt.Printf("counter=%d token=%d\n", counter+1, lock.Token)
	return nil
}
