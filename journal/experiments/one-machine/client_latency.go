//go:build ignore

// This program prints the median and p99 latencies of a lone user of the client package.
// Its arguments are the endpoints and an output directory of `quorate tls`.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"quorate/client"
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func printLatency(name string, runOperation func()) {
	latencies := make([]float64, 300)
	for index := range latencies {
		startTime := time.Now()
		runOperation()
		latencies[index] = time.Since(startTime).Seconds() * 1000
	}
	slices.Sort(latencies)
	fmt.Printf("%s %.2f/%.2f ", name, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
}

func main() {
	ctx, directory := context.Background(), os.Args[2]
	tlsConfig, err := transport.TLSInfo{TrustedCAFile: directory + "/ca.crt", CertFile: directory + "/root-client.crt", KeyFile: directory + "/root-client.key"}.ClientConfig()
	requireNoError(err)
	store, err := client.New(client.Config{Endpoints: os.Args[1:2], TLS: tlsConfig})
	requireNoError(err)
	printLatency("lock+unlock", func() {
		lock, err := store.Lock(ctx, "latency/lock")
		requireNoError(err)
		requireNoError(lock.Unlock())
	})
	cache, err := store.NewCache(ctx, "latency/config/")
	requireNoError(err)
	printLatency("put-to-cache", func() {
		changed := cache.GetSnapshot().Changed
		_, err := store.Put(ctx, "latency/config/key", time.Now().String())
		requireNoError(err)
		<-changed
	})
	requireNoError(store.Close())
}
