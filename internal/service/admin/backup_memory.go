package admin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
)

// backupStallTimeout is the time without progress after which a backup gives way to one that needs its memory.
const backupStallTimeout = 10 * time.Second

var (
	errBackupMemory  = status.Error(codes.ResourceExhausted, "etcdserver: too many requests: the replica already serves a backup, and two of this size could exceed its memory limit")
	errBackupStalled = status.Error(codes.Unavailable, "quorate: the backup was ended, because its client had stopped reading and another backup needed the memory")
)

// backupMemory bounds the images that backups retain, in memory or on the disk, while their keys are overwritten.
// Together they may be one further copy of a full replica.
type backupMemory struct {
	limitBytes   int64
	stallTimeout time.Duration

	mutex   sync.Mutex
	backups map[*activeBackup]struct{}
}

type activeBackup struct {
	imageBytes   int64
	progressTime atomic.Int64
	ctx          context.Context
	cancel       context.CancelCauseFunc
}

// admitBackup admits a single backup of any size. releaseBackup must follow.
func (m *backupMemory) admitBackup(ctx context.Context, imageBytes int64) (*activeBackup, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := clock.ReadMonotonic()
	var otherBytes int64
	for other := range m.backups {
		if other.imageBytes+imageBytes > m.limitBytes && now-time.Duration(other.progressTime.Load()) >= m.stallTimeout {
			other.cancel(errBackupStalled)
		} else {
			otherBytes += other.imageBytes
		}
	}
	if otherBytes > 0 && otherBytes+imageBytes > m.limitBytes {
		return nil, errBackupMemory
	}
	backup := &activeBackup{imageBytes: imageBytes}
	backup.ctx, backup.cancel = context.WithCancelCause(ctx)
	backup.progressTime.Store(int64(now))
	m.backups[backup] = struct{}{}
	return backup, nil
}

func (m *backupMemory) releaseBackup(backup *activeBackup) {
	backup.cancel(nil)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.backups, backup)
}

// sendMessage returns when b is ended, even if send still waits for the client.
func (b *activeBackup) sendMessage(send func() error) error {
	results := make(chan error, 1)
	go func() { results <- send() }()
	select {
	case err := <-results:
		b.progressTime.Store(int64(clock.ReadMonotonic()))
		return err
	case <-b.ctx.Done():
		return context.Cause(b.ctx)
	}
}
