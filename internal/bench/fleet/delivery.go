package fleet

import (
	"bytes"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/report"
)

// A watch event is checked in two parts. What depends only on its bytes is checked once for all the watchers of
// a shard that receive the same message in a row. What depends on a watcher's earlier events is checked for each.
// Both run on the shard: a thread for the second part stalled the shards more (journal/generator-checks.md).

type deliveryKind uint8

const (
	putDelivery deliveryKind = iota
	// corruptPutDelivery has no scheduledTime.
	corruptPutDelivery
	deleteDelivery
)

// delivery is one event whose content has been checked.
type delivery struct {
	scheduledTime time.Duration
	revision      int64
	keyIndex      int32
	version       uint32
	watchIndex    uint8
	kind          deliveryKind
}

// checkedMessage is the last message with events for one watch ID.
type checkedMessage struct {
	encoded    []byte
	deliveries []delivery
}

// findCheckedMessage returns the entry that equals message, or nil.
func (s *fleetShard) findCheckedMessage(message []byte) *checkedMessage {
	for index := range s.checkedMessages {
		if checked := &s.checkedMessages[index]; len(message) > 0 && bytes.Equal(checked.encoded, message) {
			return checked
		}
	}
	return nil
}

// checkMessage checks the events of response, which is the decoded message. It returns nil for an unknown watch.
func (s *fleetShard) checkMessage(message []byte, response *codec.WatchResponse) *checkedMessage {
	if response.WatchID < 0 || response.WatchID >= watchCount {
		s.ReportViolation(report.MalformedResponse, "events arrived for watch ID %d, which was never created",
			response.WatchID)
		return nil
	}
	watchIndex := int(response.WatchID)
	keys, _ := s.fleet.getWatchedKeys(watchIndex)
	checked := &s.checkedMessages[watchIndex]
	checked.encoded = append(checked.encoded[:0], message...)
	checked.deliveries = checked.deliveries[:0]
	var event codec.Event
	for events := response.Events; s.ReadEvent(&event, &events); {
		index, isValid := codec.ParseKey(event.Key, keys.Prefix)
		if !isValid || index >= keys.Count {
			s.ReportViolation(report.WrongValue, "watch within %q delivered key %q", keys.Prefix, event.Key)
			continue
		}
		delivered := delivery{
			revision: event.ModRevision, keyIndex: int32(index), version: uint32(event.Version),
			watchIndex: uint8(watchIndex), kind: deleteDelivery,
		}
		if !event.IsDelete {
			delivered.kind = putDelivery
			delivered.scheduledTime, isValid = s.CheckValue(&event.KeyValue)
			if !isValid {
				delivered.kind = corruptPutDelivery
			}
			if watchIndex == lockWatch {
				s.checkLockHolder(&event.KeyValue)
			}
		}
		keys.KnownRevisions[index].StoreIfGreater(event.ModRevision)
		s.Run.ObservedRevision.StoreIfGreater(event.ModRevision)
		checked.deliveries = append(checked.deliveries, delivered)
	}
	return checked
}

// checkDeliveries checks and times the events of checked, as delivered now to the watcher of progress.
func (s *fleetShard) checkDeliveries(checked *checkedMessage, progress *watchProgress) {
	s.AddCount(report.WatchBytes, int64(len(checked.encoded)))
	s.AddCount(report.Deliveries, int64(len(checked.deliveries)))
	for index := range checked.deliveries {
		s.checkEvent(progress, &checked.deliveries[index])
	}
	s.recordResumption(progress)
}

// watchProgress is what a watcher has received.
type watchProgress struct {
	// breakTime is when the stream broke, until it has caught up with resumeTargets; otherwise 0.
	breakTime time.Duration
	cursors   [watchCount]watchCursor
	// lockToken is the lock's holder after the delivered events, or 0.
	lockToken     int64
	resumeTargets [watchCount]int64
	isCreated     bool
}

type watchCursor struct {
	// revision is that of the last event, or of the initial read.
	revision   int64
	firstIndex int
	// versions holds the last version of each configuration key. The next event
	// of a key must have the next version, which exposes any gap or duplicate.
	versions [keysPerPrefix]uint32
}

// recordResumption times a broken stream once it has caught up.
func (s *fleetShard) recordResumption(progress *watchProgress) {
	if progress.breakTime != 0 && progress.hasResumed() {
		s.RecordLatency(report.WatchResume, progress.breakTime, 1)
		progress.breakTime = 0
	}
}

func (p *watchProgress) hasResumed() bool {
	for watchIndex, target := range p.resumeTargets {
		if p.cursors[watchIndex].revision < target {
			return false
		}
	}
	return p.isCreated
}

func (s *fleetShard) checkEvent(progress *watchProgress, delivered *delivery) {
	index := int(delivered.keyIndex)
	cursor := &progress.cursors[delivered.watchIndex]
	keys, count := s.fleet.getWatchedKeys(int(delivered.watchIndex))
	if index < cursor.firstIndex || index >= cursor.firstIndex+count {
		s.ReportViolation(report.WrongValue, "watch from %q delivered key %q",
			keys.AppendKey(nil, cursor.firstIndex), keys.AppendKey(nil, index))
		return
	}
	// No request changes two keys of one watch, so revisions increase strictly.
	if delivered.revision <= cursor.revision {
		s.ReportViolation(report.WatchOrder, "watch delivered %q at revision %d after revision %d",
			keys.AppendKey(nil, index), delivered.revision, cursor.revision)
		return
	}
	if delivered.kind == putDelivery {
		latencyKind := report.Watch
		if delivered.watchIndex == globalClass && s.fleet.Scale > 1 {
			latencyKind = report.GlobalWatch
		}
		s.RecordLatency(latencyKind, delivered.scheduledTime, 1)
	}
	if delivered.watchIndex == lockWatch {
		s.checkLockEvent(progress, delivered)
	} else {
		version := &cursor.versions[index-cursor.firstIndex]
		if delivered.version != *version+1 {
			s.ReportViolation(report.WatchGap, "watch delivered %q with version %d after version %d",
				keys.AppendKey(nil, index), delivered.version, *version)
		}
		*version = delivered.version
	}
	cursor.revision = delivered.revision
}

func (s *fleetShard) checkLockEvent(progress *watchProgress, delivered *delivery) {
	isDelete := delivered.kind == deleteDelivery
	if isDelete != (progress.lockToken != 0) {
		s.ReportViolation(report.WatchGap, "watch of lock %d with token %d delivered revision %d (delete: %t)",
			delivered.keyIndex, progress.lockToken, delivered.revision, isDelete)
	}
	progress.lockToken = delivered.revision
	if isDelete {
		progress.lockToken = 0
	}
	change := lockChange{
		revision: delivered.revision, previousRevision: progress.cursors[lockWatch].revision, isDelete: isDelete,
	}
	if releaseTime := s.fleet.recordLockChange(int(delivered.keyIndex), change); releaseTime != 0 {
		s.RecordLatency(report.Watch, releaseTime, 1)
	}
}
