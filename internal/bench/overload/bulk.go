package overload

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

const bulkPrefix = driver.KeyPrefix + "bulk/"

// BulkConfig is a workload in which writers repeat large transactions, while the workers of the same hosts send a light load.
type BulkConfig struct {
	WorkerConfig
	LightRate                                      float64
	WritersPerHost, PutCount, ValueBytes, KeyCount int
}

// Execute implements driver.Workload.
func (c *BulkConfig) Execute(ctx context.Context, run *driver.Run) error {
	minKeyCount := c.HostCount * c.WritersPerHost * c.PutCount
	switch {
	case c.WritersPerHost < 1 || c.PutCount < 1:
		return fmt.Errorf("--writers-per-host %d and --puts %d must be positive", c.WritersPerHost, c.PutCount)
	case c.ValueBytes < codec.MinValueBytes:
		return fmt.Errorf("--value-size is %d, expected at least %d", c.ValueBytes, codec.MinValueBytes)
	case c.KeyCount < minKeyCount || c.KeyCount > codec.MaxKeyCount:
		return fmt.Errorf("--keys is %d, expected %d to %d", c.KeyCount, minKeyCount, codec.MaxKeyCount)
	case !isValidRate(c.LightRate):
		return fmt.Errorf("--requests-per-second is %v, expected a finite rate of at least 0", c.LightRate)
	}
	return runWorkers(ctx, run, c.WorkerConfig, func(p *population) error {
		shardWriters := make([][]*bulkWriter, len(run.Shards))
		keysPerWriter := c.KeyCount / minKeyCount * c.PutCount
		err := p.visitHosts(c.WritersPerHost, func(index, hostIndex int, shard *driver.Shard) error {
			client, err := run.NewHostClient(hostIndex)
			if err == nil {
				context.AfterFunc(p.ctx, func() { _ = client.Close() })
				writer := &bulkWriter{config: c, shard: shard, client: client, firstKeyIndex: index * keysPerWriter, keyCount: keysPerWriter}
				shardWriters[shard.Index] = append(shardWriters[shard.Index], writer)
			}
			return err
		})
		if err != nil {
			return err
		}
		return run.MeasureLoad(ctx, func(shard *driver.Shard) {
			p.startArrivals(shard, c.LightRate*p.getProcessShare())
			for _, writer := range shardWriters[shard.Index] {
				writer.sendTransaction(shard.Now)
			}
		})
	})
}

// bulkWriter cycles through its own keyCount keys, and repeats each transaction until it succeeds.
type bulkWriter struct {
	config                  *BulkConfig
	shard                   *driver.Shard
	client                  *clientv3.Client
	firstKeyIndex, keyCount int
	nextKeyOffset           int
}

func (w *bulkWriter) sendTransaction(scheduledTime time.Duration) {
	shard, config := w.shard, w.config
	if !shard.IsLoading {
		return
	}
	shard.AddOutstanding(1)
	minRevision := shard.Run.ObservedRevision.Load()
	go func() {
		puts := make([]clientv3.Op, config.PutCount)
		for index := range puts {
			key := codec.AppendKey(nil, bulkPrefix, w.firstKeyIndex+w.nextKeyOffset+index)
			puts[index] = clientv3.OpPut(string(key), string(driver.AppendValue(nil, key, config.ValueBytes, scheduledTime)))
		}
		ctx, cancel := context.WithTimeout(context.Background(), config.Timeout)
		response, err := w.client.Txn(ctx).Then(puts...).Commit()
		cancel()
		shard.RunFunction(func() {
			shard.AddOutstanding(-1)
			if err != nil {
				shard.AddCount(report.BulkFailures, 1)
				shard.Run.Findings.ReportError(fmt.Errorf("bulk write: %w", err))
				shard.ScheduleRetry(driver.TimerFunc(w.sendTransaction))
				return
			}
			shard.CheckWriteRevision(response.Header.GetRevision(), minRevision)
			shard.RecordLatency(report.BulkWrite, scheduledTime, 1)
			shard.AddCount(report.BulkBytes, int64(config.PutCount*config.ValueBytes))
			w.nextKeyOffset = (w.nextKeyOffset + config.PutCount) % w.keyCount
			w.sendTransaction(shard.Now)
		})
	}()
}
