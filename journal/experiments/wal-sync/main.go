// Command walsync measures the latency of a small durable write with five concurrent writers.
//
//	go run . DIRECTORY
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	writerCount = 5
	writeCount  = 2000
	interval    = 500 * time.Microsecond
)

type variant struct {
	name         string
	flags        int
	writeBytes   int
	isPrewritten bool
	isAllocated  bool
}

func getValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func createFile(path string, v variant, blocks []byte) *os.File {
	file := getValue(os.OpenFile(path, os.O_CREATE|os.O_TRUNC|os.O_RDWR|v.flags, 0o600))
	if v.isAllocated {
		getValue(0, syscall.Fallocate(int(file.Fd()), 0, 0, writeCount*4096))
	}
	for offset := 0; v.isPrewritten && offset < writeCount*4096; offset += len(blocks) {
		getValue(file.WriteAt(blocks, int64(offset)))
	}
	getValue(0, file.Sync())
	return file
}

func measureWrites(file *os.File, v variant, blocks []byte) (latencies []time.Duration) {
	for index := range writeCount {
		startTime := time.Now()
		getValue(file.WriteAt(blocks[:v.writeBytes], int64(index*v.writeBytes)))
		if v.flags&syscall.O_DSYNC == 0 {
			getValue(0, syscall.Fdatasync(int(file.Fd())))
		}
		latency := time.Since(startTime)
		latencies = append(latencies, latency)
		if latency < interval {
			_ = syscall.Nanosleep(&syscall.Timespec{Nsec: int64(interval - latency)}, nil)
		}
	}
	return latencies
}

func main() {
	blocks := getValue(syscall.Mmap(-1, 0, 1<<17, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	for index := range blocks {
		blocks[index] = byte(index)
	}
	for _, v := range []variant{
		{name: "buffered append", writeBytes: 4096},
		{name: "buffered fallocate", writeBytes: 4096, isAllocated: true},
		{name: "buffered prewritten", writeBytes: 4096, isPrewritten: true},
		{name: "direct append", flags: syscall.O_DIRECT, writeBytes: 4096},
		{name: "direct prewritten", flags: syscall.O_DIRECT, writeBytes: 4096, isPrewritten: true},
		{name: "direct prewritten 512 B", flags: syscall.O_DIRECT, writeBytes: 512, isPrewritten: true},
		{name: "direct+dsync prewritten", flags: syscall.O_DIRECT | syscall.O_DSYNC, writeBytes: 4096, isPrewritten: true},
	} {
		var files []*os.File
		for index := range writerCount {
			files = append(files, createFile(filepath.Join(os.Args[1], fmt.Sprint("walsync", index)), v, blocks))
		}
		var before, after syscall.Rusage
		getValue(0, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
		results := make([][]time.Duration, writerCount)
		var writers sync.WaitGroup
		for index, file := range files {
			writers.Go(func() { results[index] = measureWrites(file, v, blocks) })
		}
		writers.Wait()
		getValue(0, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
		for _, file := range files {
			getValue(0, file.Close())
			getValue(0, os.Remove(file.Name()))
		}
		all := slices.Concat(results...)
		slices.Sort(all)
		cpuNanoseconds := after.Stime.Nano() + after.Utime.Nano() - before.Stime.Nano() - before.Utime.Nano()
		fmt.Printf("%-26s p50 %5d  p99 %5d  p99.9 %6d  CPU %3d µs\n", v.name, all[len(all)/2].Microseconds(),
			all[len(all)*99/100].Microseconds(), all[len(all)*999/1000].Microseconds(), cpuNanoseconds/1000/int64(len(all)))
	}
}
