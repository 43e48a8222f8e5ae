package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/internal/storage/wal"
	"quorate/internal/testutil"
)

func makeLargeSnapshot(totalBytes int) *Snapshot {
	const chunkBytes = 2 << 20
	return makeSnapshot(rand.New(rand.NewPCG(1, 0)), 1, slices.Repeat([]int{chunkBytes}, totalBytes/chunkBytes)...)
}

func BenchmarkLoad(b *testing.B) {
	directory := b.TempDir()
	testutil.RequireNoError(b, openStore(b, vfs.OS, directory).Save(b.Context(), makeLargeSnapshot(3<<30)))
	b.SetBytes(3 << 30)
	for b.Loop() {
		loadSnapshot(b, openStore(b, vfs.OS, directory))
	}
}

func BenchmarkStream(b *testing.B) {
	s := makeLargeSnapshot(256 << 20)
	stream := encodeStream(b, s)
	b.Run("write", func(b *testing.B) {
		b.SetBytes(int64(len(stream)))
		for b.Loop() {
			testutil.RequireNoError(b, Write(io.Discard, s))
		}
	})
	b.Run("read", func(b *testing.B) {
		b.SetBytes(int64(len(stream)))
		for b.Loop() {
			_, err := Read(bytes.NewReader(stream))
			testutil.RequireNoError(b, err)
		}
	})
}

// measureAppends appends about 2,000 small batches per second until ctx ends, and releases them.
func measureAppends(ctx context.Context, log *wal.Log) (latencies []time.Duration, err error) {
	entries := []raft.Entry{{Term: 1, Data: make([]byte, 1500)}}
	for err == nil && ctx.Err() == nil {
		entries[0].Index++
		startTime := time.Now()
		err = log.Append(raft.HardState{Term: 1}, entries)
		latency := time.Since(startTime)
		latencies = append(latencies, latency)
		if entries[0].Index%1000 == 0 {
			log.Release(entries[0].Index)
		}
		_ = syscall.Nanosleep(&syscall.Timespec{Nsec: max(0, int64(450*time.Microsecond-latency))}, nil)
	}
	return latencies, errors.Join(err, log.Close())
}

// BenchmarkAppendDuringSave reports the append latency of five logs while stores on the same disk
// continuously replace a snapshot of 32 MiB. Run it with -benchtime=1x.
func BenchmarkAppendDuringSave(b *testing.B) {
	for _, load := range []struct{ storeCount, mebibytesPerSecond int }{{0, 0}, {1, 8}, {5, 8}, {5, 16}, {5, 0}} {
		b.Run(fmt.Sprintf("stores=%d/MiBps=%d", load.storeCount, load.mebibytesPerSecond), func(b *testing.B) {
			ctx, cancel := context.WithTimeout(b.Context(), 6*time.Second)
			defer cancel()
			var workers sync.WaitGroup
			for range load.storeCount {
				store, err := Open(vfs.OS, b.TempDir(), Options{BytesPerSecond: int64(load.mebibytesPerSecond) << 20})
				testutil.RequireNoError(b, err)
				workers.Go(func() {
					for ctx.Err() == nil {
						var exchangeProgress ProgressExchange
						if load.mebibytesPerSecond > 0 {
							exchangeProgress = getZeroDueShare
						}
						if err := store.CompleteSave(ctx, NewPendingSave(makeLargeSnapshot(32<<20)), exchangeProgress); ctx.Err() == nil && err != nil {
							b.Error(err)
						}
					}
				})
			}
			results := make([][]time.Duration, 5)
			for index := range results {
				log, _, err := wal.Open(vfs.OS, b.TempDir(), wal.Options{SegmentBytes: 4 << 20}, raft.Position{})
				testutil.RequireNoError(b, err)
				testutil.RequireNoError(b, log.Prepare())
				workers.Go(func() {
					if results[index], err = measureAppends(ctx, log); err != nil {
						b.Error(err)
					}
				})
			}
			workers.Wait()
			latencies := slices.Sorted(slices.Values(slices.Concat(results...)))
			for unit, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p99.9-µs": 0.999, "max-µs": 1} {
				b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)-1))].Microseconds()), unit)
			}
		})
	}
}
