package archive

import (
	"context"
	"errors"
	"io"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/service/backup"
	"quorate/internal/wire/replicationpb"
)

const (
	// baseTimeout covers the replica's preparation of a large base, and the upload of one part.
	baseTimeout = time.Minute
	// baseListingInterval bounds the time until a base that the operator has removed is replaced.
	baseListingInterval = 5 * time.Second
	// minBaseRetryInterval and maxBaseRetryInterval keep a failing store from loading the replicas with bases.
	minBaseRetryInterval = 250 * time.Millisecond
	maxBaseRetryInterval = time.Minute
)

var errTruncatedBase = errors.New("the stream of the base ended early")

// archiveBases runs beside archiveLog, so that the log stays current however long a base takes.
func (a *Archiver) archiveBases(ctx context.Context) error {
	select {
	case <-a.logStarted:
	case <-ctx.Done():
		return nil
	}
	rotation := a.newRotation("archive a base")
	for delay := minBaseRetryInterval; ; {
		switch hasStarted, err := a.renewBase(ctx, rotation.getEndpoint()); {
		case err == nil || ctx.Err() != nil:
			rotation.recordSuccess()
			delay = minBaseRetryInterval
		case hasStarted:
			delay = min(2*delay, maxBaseRetryInterval)
			fallthrough
		default:
			if err := rotation.handleFailure(err); err != nil {
				return err
			}
		}
		if !clock.SleepUnlessDone(ctx, delay) {
			return nil
		}
	}
}

func (a *Archiver) isBaseDue() bool {
	return !a.hasUsableBase() || clock.ReadWallTime().Sub(a.newestBase.Load().Time) >= a.options.BaseInterval
}

// renewBase archives a base if one is due, and then applies the retention.
func (a *Archiver) renewBase(ctx context.Context, endpoint string) (hasStarted bool, _ error) {
	if !a.isBaseDue() && clock.ReadMonotonic() < a.nextListingTime {
		return false, nil
	}
	if err := a.archive.checkDescription(ctx); err != nil {
		return false, err
	}
	bases, err := a.archive.listOwnBases(ctx)
	if err != nil {
		return false, err
	}
	a.nextListingTime = clock.ReadMonotonic() + baseListingInterval
	var newest *Base
	if len(bases) > 0 {
		newest = &bases[len(bases)-1]
	}
	a.newestBase.Store(newest)
	if !a.isBaseDue() {
		return false, nil
	}
	base, err := a.copyBase(ctx, endpoint)
	if err != nil {
		return base.Index != 0, err
	}
	a.newestBase.Store(&base)
	a.options.Logger.Info("archived a base", "name", base.GetName(), "revision", base.Revision)
	removedCount, err := a.archive.removeExpired(ctx, clock.ReadWallTime().Add(-a.options.Retention))
	if err == nil && removedCount > 0 {
		a.options.Logger.Info("removed expired objects", "count", removedCount)
	}
	return false, err
}

func (a *Archiver) copyBase(ctx context.Context, endpoint string) (base Base, err error) {
	silence := startSilenceTimer(ctx, a.options.Timeout)
	defer func() { err = silence.finishStream(err) }()
	conn, err := a.options.Connect(silence.ctx, endpoint)
	if err != nil {
		return base, err
	}
	defer conn.Close()
	request := &replicationpb.ReadBaseRequest{ClusterId: a.archive.ClusterID}
	stream, err := replicationpb.NewReplicationClient(conn).ReadBase(silence.ctx, request)
	if err != nil {
		return base, err
	}
	silence.timeout = baseTimeout
	silence.restartTimer()
	reader := &baseReader{stream: stream, silence: silence, verifier: backup.NewTrailerVerifier()}
	if err := reader.receivePart(); err != nil {
		return base, err
	}
	base = Base{Index: reader.part.Index, Revision: reader.part.Revision, Time: clock.ReadWallTime(), ClusterID: request.ClusterId}
	size := int64(len(reader.part.Data)) + reader.part.RemainingBytes
	if err := a.options.Store.WriteObject(silence.ctx, base.GetName(), reader, size); err != nil {
		return base, err
	}
	a.metrics.writtenBytes.Add(uint64(size))
	return base, nil
}

// baseReader returns the last part of a base only if the whole passes its checksum.
type baseReader struct {
	stream   replicationpb.Replication_ReadBaseClient
	silence  *silenceTimer
	verifier *backup.TrailerVerifier
	// part holds the unread data.
	part *replicationpb.BasePart
}

func (r *baseReader) receivePart() error {
	part, err := r.stream.Recv()
	if errors.Is(err, io.EOF) {
		return errTruncatedBase
	} else if err != nil {
		return err
	}
	r.silence.restartTimer()
	r.verifier.AddBytes(part.Data)
	if part.RemainingBytes == 0 {
		if err := r.verifier.VerifyTrailer(); err != nil {
			return err
		}
	}
	r.part = part
	return nil
}

func (r *baseReader) Read(buffer []byte) (int, error) {
	for len(r.part.Data) == 0 {
		if r.part.RemainingBytes == 0 {
			return 0, io.EOF
		}
		if err := r.receivePart(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, r.part.Data)
	r.part.Data = r.part.Data[byteCount:]
	return byteCount, nil
}
