//go:build ignore

// This program runs loops of calls on direct clients of the Go package. Its arguments are the endpoints and the number
// of clients. For each line of input it prints and resets each loop's longest gap in ms, its failures and its calls, as JSON.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
)

const callInterval = 10 * time.Millisecond

var (
	mutex   sync.Mutex
	results = map[string][3]int64{}
)

func recordCall(name string, gap time.Duration, err error) {
	mutex.Lock()
	defer mutex.Unlock()
	result := results[name]
	result[0] = max(result[0], gap.Milliseconds())
	if err != nil {
		log.Print(name, ": ", err)
		result[1]++
	}
	result[2]++
	results[name] = result
}

func runLoop(name string, call func() error) {
	for successTime := time.Now(); ; time.Sleep(callInterval) {
		err := call()
		recordCall(name, time.Since(successTime), err)
		if err == nil {
			successTime = time.Now()
		}
	}
}

func requireResult[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func startClient(ctx context.Context, name string) {
	store := requireResult(client.New(client.Config{Endpoints: os.Args[1:2]}))
	held := requireResult(store.Lock(ctx, name+"held"))
	session := requireResult(store.NewSession(ctx))
	go runLoop("get", func() error {
		_, err := store.Get(ctx, name+"key")
		return err
	})
	go runLoop("put", func() error {
		_, err := store.Put(ctx, name+"key", "value")
		return err
	})
	go runLoop("commit", func() error {
		_, err := held.Commit(ctx, clientv3.OpPut(name+"result", "value"))
		return err
	})
	previousSum := int64(0)
	go runLoop("add", func() error {
		sum, err := store.Add(ctx, name+"counter", 1)
		if err == nil && previousSum >= 0 && sum != previousSum+1 {
			log.Fatalf("the sum is %d, expected %d", sum, previousSum+1)
		}
		previousSum = sum
		if err != nil {
			previousSum = -1
		}
		return err
	})
	go runLoop("lock", func() error {
		lock, err := store.Lock(ctx, name+"lock")
		if err != nil {
			return err
		}
		return lock.Unlock()
	})
	go func() {
		// A renewal is due after a fifth of the TTL.
		for range time.Tick(callInterval) {
			recordCall("renewal", session.GetTTL()*4/5-session.GetRemainingTTL(), session.Context().Err())
		}
	}()
	eventTime := time.Now()
	log.Fatal(store.Watch(ctx, name+"key", "", 0, func(events []*mvccpb.Event, _ int64) error {
		if len(events) > 0 {
			recordCall("watch", time.Since(eventTime), nil)
			eventTime = time.Now()
		}
		return nil
	}))
}

func main() {
	for index := range requireResult(strconv.Atoi(os.Args[2])) {
		go startClient(context.Background(), fmt.Sprintf("%d/%d/", os.Getpid(), index))
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		mutex.Lock()
		fmt.Println(string(requireResult(json.Marshal(results))))
		clear(results)
		mutex.Unlock()
	}
}
