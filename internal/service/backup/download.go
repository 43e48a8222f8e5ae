package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"quorate/internal/storage/snapshot"
)

const (
	// queuedMessageCount lets the stages of a download work at the same time.
	queuedMessageCount = 16
	writebackBytes     = 8 << 20
)

// DownloadBackup writes a backup to output. It also verifies the SHA-256 trailer, which etcd's snapshots have too.
// Receiving, hashing and writing each run on a goroutine.
func DownloadBackup(
	ctx context.Context, client pb.MaintenanceClient, output io.Writer, reportProgress ProgressFunc,
) (size int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.Snapshot(ctx, &pb.SnapshotRequest{})
	if err != nil {
		return 0, err
	}
	received := make(chan *pb.SnapshotResponse, queuedMessageCount)
	hashed := make(chan *pb.SnapshotResponse, queuedMessageCount)
	verifier := newTrailerVerifier()
	var stages errgroup.Group
	stages.Go(func() error { return receiveResponses(stream, received) })
	stages.Go(func() error {
		defer close(hashed)
		for response := range received {
			verifier.addBytes(response.Blob)
			hashed <- response
		}
		return nil
	})
	var writeError error
	for response := range hashed {
		if writeError != nil {
			continue
		}
		if _, writeError = output.Write(response.Blob); writeError != nil {
			cancel()
			continue
		}
		size += int64(len(response.Blob))
		reportProgress(size, size+int64(response.RemainingBytes))
	}
	if err := cmp.Or(writeError, stages.Wait()); err != nil {
		return 0, err
	}
	return size, verifier.verifyTrailer()
}

func receiveResponses(stream pb.Maintenance_SnapshotClient, responses chan<- *pb.SnapshotResponse) error {
	defer close(responses)
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		responses <- response
	}
}

// writebackFile makes the kernel write each part of a new file at once, so that the final sync has little left to do.
type writebackFile struct {
	file                        *os.File
	writtenBytes, startedOffset int64
}

func (f *writebackFile) Write(data []byte) (int, error) {
	byteCount, err := f.file.Write(data)
	f.writtenBytes += int64(byteCount)
	if length := f.writtenBytes - f.startedOffset; length >= writebackBytes {
		// The final sync writes whatever this call does not, and reports the errors.
		_ = unix.SyncFileRange(int(f.file.Fd()), f.startedOffset, length, unix.SYNC_FILE_RANGE_WRITE)
		f.startedOffset = f.writtenBytes
	}
	return byteCount, err
}

// trailerVerifier checks the SHA-256 that ends a backup, without holding the backup in memory.
type trailerVerifier struct {
	digest hash.Hash
	// trailer holds the last bytes written, which digest has not seen.
	trailer []byte
}

func newTrailerVerifier() *trailerVerifier { return &trailerVerifier{digest: sha256.New()} }

func (v *trailerVerifier) addBytes(data []byte) {
	v.trailer = append(v.trailer, data...)
	hashedCount := max(len(v.trailer)-sha256.Size, 0)
	v.digest.Write(v.trailer[:hashedCount])
	v.trailer = append(v.trailer[:0], v.trailer[hashedCount:]...)
}

func (v *trailerVerifier) verifyTrailer() error {
	if sum := v.digest.Sum(nil); !bytes.Equal(v.trailer, sum) {
		return fmt.Errorf("%w: SHA-256 is %x, expected %x", snapshot.ErrDamaged, sum, v.trailer)
	}
	return nil
}
