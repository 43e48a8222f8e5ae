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

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"quorate/internal/storage/snapshot"
)

// queuedMessageCount lets the stages of a download work at the same time.
const queuedMessageCount = 16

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
	verifier := NewTrailerVerifier()
	var stages errgroup.Group
	stages.Go(func() error { return receiveResponses(stream, received) })
	stages.Go(func() error {
		defer close(hashed)
		for response := range received {
			verifier.AddBytes(response.Blob)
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
	return size, verifier.VerifyTrailer()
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

// TrailerVerifier checks the SHA-256 that ends a backup, without holding the backup in memory.
type TrailerVerifier struct {
	digest hash.Hash
	// trailer holds the last bytes written, which digest has not seen.
	trailer []byte
}

// NewTrailerVerifier returns a verifier for one backup.
func NewTrailerVerifier() *TrailerVerifier { return &TrailerVerifier{digest: sha256.New()} }

// AddBytes takes the next part of the backup.
func (v *TrailerVerifier) AddBytes(data []byte) {
	if hashedCount := len(data) - sha256.Size; hashedCount > 0 {
		v.digest.Write(v.trailer)
		v.digest.Write(data[:hashedCount])
		v.trailer = v.trailer[:0]
		data = data[hashedCount:]
	}
	v.trailer = append(v.trailer, data...)
	hashedCount := max(len(v.trailer)-sha256.Size, 0)
	v.digest.Write(v.trailer[:hashedCount])
	v.trailer = append(v.trailer[:0], v.trailer[hashedCount:]...)
}

// VerifyTrailer must follow the last part.
func (v *TrailerVerifier) VerifyTrailer() error {
	if sum := v.digest.Sum(nil); !bytes.Equal(v.trailer, sum) {
		return fmt.Errorf("%w: SHA-256 is %x, expected %x", snapshot.ErrDamaged, sum, v.trailer)
	}
	return nil
}
