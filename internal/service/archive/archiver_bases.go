package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/service/backup"
	"quorate/internal/storage/objectstore"
	"quorate/internal/wire/replicationpb"
)

const (
	// baseTimeout covers the replica's preparation of a large base.
	baseTimeout = time.Minute
	// baseListingInterval bounds the time until a base that the operator has removed is replaced.
	baseListingInterval = 5 * time.Second
	// minBaseRetryInterval and maxBaseRetryInterval keep a failing store from loading the replicas with bases.
	minBaseRetryInterval = 250 * time.Millisecond
	maxBaseRetryInterval = time.Minute
)

var errTruncatedBase = errors.New("the stream of the base ended early")

// baseWriter decides by boot time when a base is due. It reads a base's own time only in its first listing.
type baseWriter struct {
	*Archiver
	// listingTime is the boot time of the latest listing, or 0. creationTimes has a boot time for each base in it.
	listingTime   time.Duration
	creationTimes map[string]time.Duration
	// intactBase and damagedBase are the latest results of verifyNewestBase.
	intactBase  objectstore.ObjectVersion
	damagedBase Base
}

// archiveBases runs beside archiveLog, so that the log stays current however long a base takes.
func (a *Archiver) archiveBases(ctx context.Context) error {
	select {
	case <-a.logStarted:
	case <-ctx.Done():
		return nil
	}
	writer := &baseWriter{Archiver: a}
	rotation := a.newRotation("archive a base")
	for delay := minBaseRetryInterval; ; {
		switch hasStarted, err := writer.renewBase(ctx, rotation.getEndpoint()); {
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

func (w *baseWriter) isBaseDue() bool {
	return !w.hasUsableBase() || clock.ReadBootTime() >= *w.metrics.baseDueTime.Load()
}

func (w *baseWriter) refreshBases(ctx context.Context) error {
	if err := w.archive.checkDescription(ctx); err != nil {
		return err
	}
	listingTime := clock.ReadBootTime()
	bases, err := w.archive.listOwnBases(ctx)
	if err != nil {
		return err
	}
	creationTimes := map[string]time.Duration{}
	for _, base := range bases {
		creationTime, isKnown := w.creationTimes[base.GetName()]
		if !isKnown {
			creationTime = w.estimateCreationTime(base, listingTime)
		}
		creationTimes[base.GetName()] = creationTime
	}
	w.listingTime = listingTime
	w.creationTimes = creationTimes
	if len(bases) == 0 || bases[len(bases)-1] == w.damagedBase {
		w.newestBase.Store(nil)
		w.metrics.currentTime.Store(nil)
	} else {
		w.setNewestBase(bases[len(bases)-1])
	}
	return nil
}

// estimateCreationTime errs toward an early next base. A base from the future counts as due.
func (w *baseWriter) estimateCreationTime(base Base, now time.Duration) time.Duration {
	if w.listingTime != 0 {
		return w.listingTime
	}
	age := w.labelClock.convertBootTime(now).Sub(base.Time)
	if age < -maxClockDifference {
		age = w.options.BaseInterval
	}
	return now - age
}

func (w *baseWriter) setNewestBase(base Base) {
	w.metrics.baseDueTime.Store(new(slices.Max(slices.Collect(maps.Values(w.creationTimes))) + w.options.BaseInterval))
	w.newestBase.Store(&base)
}

// renewBase archives a base if one is due.
func (w *baseWriter) renewBase(ctx context.Context, endpoint string) (hasStarted bool, _ error) {
	if !w.isBaseDue() && clock.ReadBootTime() < w.listingTime+baseListingInterval {
		return false, nil
	}
	if err := w.refreshBases(ctx); err != nil {
		return false, err
	}
	if !w.isBaseDue() {
		return false, w.verifyNewestBase(ctx)
	}
	startTime := clock.ReadBootTime()
	base, err := w.copyBase(ctx, endpoint)
	if err != nil {
		return base.Index != 0, err
	}
	if isRemoved, err := w.removeIfExpired(ctx, base); isRemoved || err != nil {
		return false, err
	}
	w.creationTimes[base.GetName()] = startTime
	w.setNewestBase(base)
	w.options.Logger.Info("archived a base", "name", base.GetName(), "revision", base.Revision)
	return false, nil
}

// verifyNewestBase reads each version of the newest base once, and makes a base due if it fails its checksum.
func (w *baseWriter) verifyNewestBase(ctx context.Context) error {
	base := *w.newestBase.Load()
	for object, err := range w.options.Store.VisitVersions(ctx, baseDirectory, fmt.Sprintf("%020d", base.Index)) {
		if err != nil {
			return err
		}
		if baseDirectory+"/"+object.Name != base.GetName() || object == w.intactBase {
			continue
		}
		err := w.archive.verifyBaseChecksum(ctx, base)
		if _, isDamaged := errors.AsType[*ObjectError](err); isDamaged {
			w.damagedBase = base
			w.newestBase.Store(nil)
			w.metrics.currentTime.Store(nil)
			w.metrics.failureCount.Add(1)
			w.options.Logger.Error("the newest base is unusable; a new base follows", "error", err)
			return nil
		} else if err != nil {
			return err
		}
		w.intactBase = object
	}
	return nil
}

// removeIfExpired removes a new base if another archiver's retention has passed it during its upload, and so removed its log.
func (w *baseWriter) removeIfExpired(ctx context.Context, base Base) (isRemoved bool, _ error) {
	if len(w.creationTimes) == 0 {
		return false, nil
	}
	bases, err := w.archive.listOwnBases(ctx)
	if err != nil || len(bases) < 2 || bases[0] != base || bases[1].Index == base.Index {
		return false, err
	}
	return true, w.options.Store.RemoveObjects(ctx, []string{base.GetName()})
}

func (a *Archiver) copyBase(ctx context.Context, endpoint string) (base Base, err error) {
	timer, ctx := clock.StartProgressTimer(ctx, a.options.Timeout)
	defer func() { _ = timer.FinishOperation(nil) }()
	conn, err := a.connectWithTimer(ctx, endpoint, timer)
	if err != nil {
		return base, replicaError{timer.FinishOperation(err)}
	}
	defer conn.Close()
	request := &replicationpb.ReadBaseRequest{ClusterId: a.archive.ClusterID}
	stream, err := replicationpb.NewReplicationClient(conn).ReadBase(ctx, request)
	if err != nil {
		return base, replicaError{timer.FinishOperation(err)}
	}
	reader := &baseReader{stream: stream, timer: timer, verifier: backup.NewTrailerVerifier()}
	if err := reader.receivePart(); err != nil {
		return base, err
	}
	baseTime := a.labelClock.convertBootTime(clock.ReadBootTime())
	base = Base{Index: reader.part.Index, Revision: reader.part.Revision, Time: baseTime, ClusterID: request.ClusterId}
	size := int64(len(reader.part.Data)) + reader.part.RemainingBytes
	if err := a.options.Store.WriteObject(ctx, base.GetName(), reader, size); err != nil {
		// A failure of the replica is the cause of ctx.
		return base, timer.FinishOperation(err)
	}
	a.metrics.writtenBytes.Add(uint64(size))
	return base, nil
}

// baseReader returns the last part of a base only if the whole passes its checksum.
type baseReader struct {
	stream   replicationpb.Replication_ReadBaseClient
	timer    *clock.ProgressTimer
	verifier *backup.TrailerVerifier
	// part holds the unread data.
	part *replicationpb.BasePart
}

func (r *baseReader) receivePart() (err error) {
	r.timer.RestartTimer(baseTimeout)
	defer func() {
		r.timer.StopTimer()
		if err != nil {
			err = replicaError{r.timer.FinishOperation(replicaError{err})}
		}
	}()
	part, err := r.stream.Recv()
	if errors.Is(err, io.EOF) {
		return errTruncatedBase
	} else if err != nil {
		return err
	}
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
