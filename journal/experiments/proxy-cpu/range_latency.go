//go:build ignore

// This program prints the median latency of each kind of range through a proxy, without and beside puts of other keys.
// Its argument is the proxy's address. See journal/proxy-call-cost.md.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func require[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	const writerCount, sampleCount = 4, 200
	ctx := context.Background()
	client := require(clientv3.New(clientv3.Config{Endpoints: os.Args[1:2]}))
	for index := range 100 {
		require(client.Put(ctx, fmt.Sprintf("list/key%03d", index), "value"))
	}
	require(client.Put(ctx, "large/key", string(make([]byte, 200<<10))))
	prefix := clientv3.WithPrefix()
	kinds := []string{"plain", "limit", "count", "txn", "large"}
	operations := []clientv3.Op{
		clientv3.OpGet("list/", prefix), clientv3.OpGet("list/", prefix, clientv3.WithLimit(50)), clientv3.OpGet("list/", prefix, clientv3.WithCountOnly()),
		clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet("list/", prefix)}, nil), clientv3.OpGet("large/", prefix),
	}
	for _, puts := range []string{"none", "plain", "leased"} {
		putCtx, stopPuts := context.WithCancel(ctx)
		var leaseID clientv3.LeaseID
		if puts == "leased" {
			leaseID = require(client.Grant(ctx, 600)).ID
		}
		for index := 0; index < writerCount && puts != "none"; index++ {
			go func() {
				for putCtx.Err() == nil {
					require(client.Put(ctx, fmt.Sprint("other/key", index), "value", clientv3.WithLease(leaseID)))
				}
			}()
		}
		latencies := make([][]time.Duration, len(kinds))
		for range sampleCount {
			for index, operation := range operations {
				startTime := time.Now()
				require(client.Do(ctx, operation))
				latencies[index] = append(latencies[index], time.Since(startTime))
			}
		}
		stopPuts()
		fmt.Printf("puts %-6s:", puts)
		for index, kind := range kinds {
			slices.Sort(latencies[index])
			fmt.Printf(" %s %.2f", kind, latencies[index][sampleCount/2].Seconds()*1000)
		}
		fmt.Println()
	}
}
