package vfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// TemporarySuffix marks a file that ReplaceFile has not renamed yet.
	TemporarySuffix = ".tmp"
	damagedSuffix   = ".damaged"

	readBytes   = 2 << 20
	parallelism = 8
)

// RunParallel calls task for every index below taskCount with bounded concurrency, and returns the
// first error. On a simulated file system the calls are sequential.
func RunParallel(fileSystem FS, taskCount int, task func(index int) error) error {
	if fileSystem.IsSimulated() || taskCount == 1 {
		for index := range taskCount {
			if err := task(index); err != nil {
				return err
			}
		}
		return nil
	}
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(parallelism)
	for index := 0; index < taskCount && ctx.Err() == nil; index++ {
		group.Go(func() error { return task(index) })
	}
	return group.Wait()
}

// ReadFile returns the content of a file. It reuses buffer, which is nil or an earlier result, if it fits.
func ReadFile(fileSystem FS, path string, buffer []byte) (content []byte, err error) {
	file, err := fileSystem.OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	paddedBytes := RoundUpToBlock(int(size))
	if cap(buffer) < paddedBytes {
		buffer = AllocateBlocks(paddedBytes)
	}
	err = RunParallel(fileSystem, (paddedBytes+readBytes-1)/readBytes, func(index int) error {
		start := index * readBytes
		byteCount, err := file.ReadAt(buffer[start:min(start+readBytes, paddedBytes)], int64(start))
		if errors.Is(err, io.EOF) && int64(start+byteCount) == size {
			return nil
		}
		return err
	})
	return buffer[:size], err
}

// ReadBlocks returns the bytes [startOffset, endOffset) of a file. Both are multiples of BlockBytes.
// A shorter file yields zeros for the rest, and io.EOF. It reuses buffer like ReadFile.
func ReadBlocks(fileSystem FS, path string, startOffset, endOffset int, buffer []byte) ([]byte, error) {
	file, err := fileSystem.OpenFile(path)
	if err != nil {
		return nil, err
	}
	if cap(buffer) < endOffset-startOffset {
		buffer = AllocateBlocks(endOffset - startOffset)
	}
	buffer = buffer[:endOffset-startOffset]
	byteCount, err := file.ReadAt(buffer, int64(startOffset))
	clear(buffer[byteCount:])
	return buffer, errors.Join(err, file.Close())
}

// ReplaceFile atomically and durably replaces path by content, padded with zeros to whole blocks.
func ReplaceFile(fileSystem FS, path string, content []byte) error {
	blocks := AllocateBlocks(len(content))
	copy(blocks, content)
	return ReplaceFileFunc(fileSystem, path, func(file File) error {
		_, err := file.WriteAt(blocks, 0)
		return err
	})
}

// ReplaceFileFunc atomically and durably replaces path by what writeContent writes to an empty file.
func ReplaceFileFunc(fileSystem FS, path string, writeContent func(File) error) error {
	file, err := fileSystem.CreateFile(path + TemporarySuffix)
	if err != nil {
		return err
	}
	if err = writeContent(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+TemporarySuffix, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// QuarantineFiles durably renames the named files of directory to NAME.N.damaged, where N counts the
// quarantines. Nothing removes them, because they may hold the last copy of a write.
func QuarantineFiles(fileSystem FS, directory string, names []string) error {
	existingNames, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return err
	}
	suffix := ".1" + damagedSuffix
	for number := 2; slices.ContainsFunc(existingNames, func(name string) bool { return strings.HasSuffix(name, suffix) }); number++ {
		suffix = fmt.Sprintf(".%d%s", number, damagedSuffix)
	}
	for _, name := range names {
		path := filepath.Join(directory, name)
		if err := fileSystem.Rename(path, path+suffix); err != nil {
			return err
		}
	}
	return fileSystem.SyncDirectory(directory)
}
