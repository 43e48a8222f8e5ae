// Command first-touch measures how fast threads can make new huge pages resident. On a virtual
// machine whose host backs memory on demand, this limits every process whose heap grows.
package main

import (
	"fmt"
	"sync"
	"syscall"
	"time"
)

const bytesPerThread = 256 << 20

func touchMemory() {
	memory, err := syscall.Mmap(-1, 0, bytesPerThread, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		panic(err)
	}
	_ = syscall.Madvise(memory, syscall.MADV_HUGEPAGE) // Small pages remain if the advice fails.
	for offset := 0; offset < len(memory); offset += 4096 {
		memory[offset] = 1
	}
}

func main() {
	// Nothing is unmapped, so only the first rounds can reuse memory that the host still backs.
	for _, threadCount := range []int{15, 1, 5, 15} {
		startTime := time.Now()
		var threads sync.WaitGroup
		for range threadCount {
			threads.Go(touchMemory)
		}
		threads.Wait()
		fmt.Printf("%d threads: %.0f MB/s in all\n", threadCount, float64(threadCount*bytesPerThread)/1e6/time.Since(startTime).Seconds())
	}
}
