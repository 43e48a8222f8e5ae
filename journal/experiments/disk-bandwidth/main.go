// Command disk-bandwidth measures the total rate of five writers that each repeat a write and an
// fdatasync, which is the roofline of large puts on one disk. Usage: go run . DIRECTORY
package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const writerCount, fileBytes = 5, 128 << 20

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func writeFile(path string, flags int, isPreallocated bool, buffer []byte) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|flags, 0o600)
	checkError(err)
	defer file.Close()
	if isPreallocated {
		checkError(syscall.Fallocate(int(file.Fd()), 0, 0, fileBytes))
	}
	for offset := 0; offset < fileBytes; offset += len(buffer) {
		_, err := file.WriteAt(buffer, int64(offset))
		checkError(err)
		checkError(syscall.Fdatasync(int(file.Fd())))
	}
}

func main() {
	memory, err := syscall.Mmap(-1, 0, 16<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	checkError(err)
	checkError(syscall.Madvise(memory, syscall.MADV_HUGEPAGE))
	rand.Read(memory)
	directory, err := os.MkdirTemp(os.Args[1], "bandwidth")
	checkError(err)
	// Nothing is removed before the end, because discards would compete with the writes.
	defer os.RemoveAll(directory)
	for _, writeBytes := range []int{1 << 20, 8 << 20} {
		for _, variant := range []struct {
			name, fileName string
			flags          int
			isPreallocated bool
		}{
			{"direct, appending", "direct", syscall.O_DIRECT, false},
			{"direct, overwriting", "direct", syscall.O_DIRECT, false},
			{"direct, after fallocate", "preallocated", syscall.O_DIRECT, true},
			{"buffered, appending", "buffered", 0, false},
		} {
			startTime := time.Now()
			var writers sync.WaitGroup
			for index := range writerCount {
				path := filepath.Join(directory, fmt.Sprint(variant.fileName, writeBytes, "-", index))
				writers.Go(func() { writeFile(path, variant.flags, variant.isPreallocated, memory[:writeBytes]) })
			}
			writers.Wait()
			fmt.Printf("%d MiB, %s: %.0f MB/s\n", writeBytes>>20, variant.name, writerCount*fileBytes/1e6/time.Since(startTime).Seconds())
		}
	}
}
