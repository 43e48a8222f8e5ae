package wal

import (
	"errors"
	"io"

	"quorate/internal/storage/vfs"
)

// scanWindowBytes is the part of a segment that recovery holds in memory, unless one batch is longer.
const scanWindowBytes = 2 << 20

// segmentReader reads each block of a segment once, in ascending order.
type segmentReader struct {
	// file may be nil if window holds all fileBytes.
	file      vfs.File
	fileBytes int
	// window is the content from windowOffset on. It ends on a block boundary or at fileBytes.
	window       []byte
	windowOffset int
}

// openFile reuses the buffer of the previous file. After success the caller closes r.file.
func (r *segmentReader) openFile(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.OpenFile(path)
	if err != nil {
		return err
	}
	size, err := file.GetSize()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	*r = segmentReader{file: file, fileBytes: int(size), window: r.window[:0]}
	return nil
}

// readContent returns at least minBytes from offset on, or the rest of the file. The result is valid until the next call.
// offset is a multiple of vfs.BlockBytes within the previous result, or at its end.
func (r *segmentReader) readContent(offset int, minBytes uint64) ([]byte, error) {
	content, remainingBytes := r.window[offset-r.windowOffset:], r.fileBytes-offset
	requiredBytes := int(min(minBytes, uint64(remainingBytes)))
	if len(content) >= requiredBytes {
		return content, nil
	}
	buffer, bufferBytes := r.window, vfs.RoundUpToBlock(min(max(requiredBytes, scanWindowBytes), remainingBytes))
	if cap(buffer) < bufferBytes {
		buffer = vfs.AllocateBlocks(bufferBytes)
	}
	buffer = buffer[:bufferBytes]
	copy(buffer, content)
	byteCount, err := r.file.ReadAt(buffer[len(content):], int64(offset+len(content)))
	if err != nil && (!errors.Is(err, io.EOF) || len(content)+byteCount != remainingBytes) {
		return nil, err
	}
	r.window, r.windowOffset = buffer[:min(bufferBytes, remainingBytes)], offset
	return r.window, nil
}
