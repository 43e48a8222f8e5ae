package fsm

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/quota"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

// An image has the store's chunks. Its metadata is
//
//	cluster version (1 byte) | log time (8) | each section of that version: length (varint), content | the store's metadata
//
// The keys of a lease are not saved: Restore finds them in the store.
const imageHeaderBytes = 9

// The sections of an image, in order. A section that the image's version lacks is restored from no bytes.
const (
	leaseSection = iota
	authSection
	sessionSection
	tokenExtensionSection
	costBucketSection
	sessionRunSection
	quotaSection
	version4RevisionSection
	changeHashSection
	largeLeaseSection
	// The sections of VersionCoordination follow.
	restoreSection
	lockSection
	leaseLockStateSection
	lockCallSection
	queueSection
	sectionCount
)

func countSections(version Version) int {
	if version == VersionInitial {
		return authSection + 1
	}
	if version == VersionSessions {
		return costBucketSection + 1
	}
	if version == VersionQuotas {
		return quotaSection + 1
	}
	if version == VersionContenders {
		return largeLeaseSection + 1
	}
	return sectionCount
}

// Capture is the machine's content at one applied index.
type Capture struct {
	store         *mvcc.Capture
	leases        *lease.Snapshot
	largeLeaseIDs []int64
	costBuckets   leakyBuckets
	authState     *auth.State
	logTime       time.Duration
	version       Version
	changeHash    uint64
	sessions      []byte

	locks               *coord.Snapshot
	queues              *workqueue.Snapshot
	lockCalls           sectionEncoder
	origin              *Origin
	maxHolderTTLSeconds int64

	tokenExtensions, sessionRuns, quotas []byte
	version4Revision                     int64
	version6Revision                     int64
	overloadEnd                          time.Duration
}

// Capture records the current content. It copies no lease and no key.
// It completes a pending range delete first.
func (m *Machine) Capture() *Capture {
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	return &Capture{store: m.store.Capture(), leases: m.leases.TakeSnapshot(), costBuckets: m.costBuckets, authState: m.GetAuthState(), logTime: m.GetLogTime(), version: m.GetVersion(), sessions: m.sessions.Encode(),
		tokenExtensions: m.tokenExtensions.Encode(m.GetLogTime()), sessionRuns: m.sessions.EncodeRuns(), quotas: m.quotas.Encode(),
		version4Revision: m.version4Revision, changeHash: m.changeHash, largeLeaseIDs: m.leases.ListLargeIDs(),
		origin: m.GetOrigin(), maxHolderTTLSeconds: m.maxHolderTTLSeconds, locks: m.locks.TakeSnapshot(),
		version6Revision: m.version6Revision.Load(),
		overloadEnd:      m.getOverloadEnd(),
		queues:           m.queues.TakeSnapshot(),
		lockCalls:        m.lockCalls.TakeSnapshot().Encode,
	}
}

// BuildImage encodes the capture. Call it at most once, on any goroutine.
func (c *Capture) BuildImage() kv.Image { return c.extendImage(c.store.BuildImage()) }

// extendImage adds the header and the sections to the store's image. The result does not refer to c, which keeps all
// chunks in memory.
func (c *Capture) extendImage(image kv.Image) kv.Image {
	versionRevisions := wire.AppendInt(wire.AppendInt(nil, 1, c.version4Revision), 2, c.version6Revision)
	levels := c.costBuckets.encodeLevels()
	if c.overloadEnd != 0 {
		levels = wire.AppendInt(levels, overloadEndField, int64(c.overloadEnd))
	}
	sections := [sectionCount]sectionEncoder{
		leaseSection:            c.leases.Encode,
		authSection:             newBytesEncoder(c.authState.Encode()),
		sessionSection:          newBytesEncoder(c.sessions),
		tokenExtensionSection:   newBytesEncoder(c.tokenExtensions),
		costBucketSection:       newBytesEncoder(levels),
		sessionRunSection:       newBytesEncoder(c.sessionRuns),
		quotaSection:            newBytesEncoder(c.quotas),
		version4RevisionSection: newBytesEncoder(versionRevisions),
		changeHashSection:       newBytesEncoder(wire.AppendInt(nil, 1, int64(c.changeHash))),
		largeLeaseSection:       newBytesEncoder(lease.EncodeLargeIDs(c.largeLeaseIDs)),
		restoreSection:          newBytesEncoder(encodeRestoreState(c.maxHolderTTLSeconds, c.origin)),
		lockSection:             c.locks.Encode,
		leaseLockStateSection:   c.leases.EncodeLockStates,
		lockCallSection:         c.lockCalls,
		queueSection:            c.queues.Encode,
	}
	header := binary.LittleEndian.AppendUint64([]byte{byte(c.version)}, uint64(c.logTime))
	image.Tables = buildTables(header, sections[:countSections(c.version)])
	return image
}

// Restore replaces the machine's content by image. After an error the machine must not be used.
// The next entry's log time must not be below the image's, which GetLogTime returns.
func (m *Machine) Restore(image kv.Image) error {
	metadata := image.JoinMetadata()
	if len(metadata) < imageHeaderBytes {
		return fmt.Errorf("restore state machine: metadata has %d bytes, expected at least %d", len(metadata), imageHeaderBytes)
	}
	version := Version(metadata[0])
	if version < VersionInitial || version > NewestVersion {
		return fmt.Errorf("restore state machine: cluster version is %d, but this release supports %d to %d", version, VersionInitial, NewestVersion)
	}
	var sections [sectionCount][]byte
	remaining := metadata[imageHeaderBytes:]
	for index := range countSections(version) {
		section, size := protowire.ConsumeBytes(remaining)
		if size < 0 {
			return fmt.Errorf("restore state machine: metadata section %d is truncated", index)
		}
		sections[index], remaining = section, remaining[size:]
	}
	leases, leaseErr := lease.DecodeTable(sections[0], m.store.GetKey)
	if leaseErr == nil {
		leaseErr = errors.Join(
			leases.RestoreLargeIDs(sections[largeLeaseSection]), leases.RestoreLockStates(sections[leaseLockStateSection]))
	}
	costBuckets, bucketErr := decodeLeakyBuckets(sections[costBucketSection])
	authState, authErr := auth.DecodeState(sections[1])
	quotas, quotaErr := quota.DecodeTable(sections[quotaSection])
	version4Revision, revisionErr := wire.DecodeInt(sections[version4RevisionSection], 1)
	changeHash, hashErr := wire.DecodeInt(sections[changeHashSection], 1)
	if err := errors.Join(leaseErr, bucketErr, authErr, quotaErr, revisionErr, hashErr, m.tokenExtensions.Restore(sections[tokenExtensionSection])); err != nil {
		return fmt.Errorf("restore state machine: %w", err)
	}
	if err := errors.Join(m.decodeRestoreState(sections[restoreSection]), m.restoreLockCalls(sections[lockCallSection])); err != nil {
		return fmt.Errorf("restore state machine: %w", err)
	}
	// Readers must not see the new keys under the old permissions.
	m.authState.Store(authState)
	logTime := time.Duration(binary.LittleEndian.Uint64(metadata[1:]))
	// The store keeps parts of its metadata, which must not keep the sections in memory.
	storeImage := kv.Image{Metadata: slices.Clone(remaining), Chunks: image.Chunks}
	if err := m.restoreStore(storeImage, leases, quotas, &sections, logTime); err != nil {
		return fmt.Errorf("restore state machine: %w", err)
	}
	// A read that waits for a numbered write must not find it applied before the store has it.
	err := errors.Join(m.sessions.Restore(sections[sessionSection]), m.sessions.RestoreRuns(sections[sessionRunSection]))
	if err != nil {
		return fmt.Errorf("restore state machine: %w", err)
	}
	m.costBuckets, m.version4Revision, m.changeHash = costBuckets, version4Revision, uint64(changeHash)
	// These sections have been decoded once.
	version6Revision, _ := wire.DecodeInt(sections[version4RevisionSection], 2)
	m.version6Revision.Store(version6Revision)
	overloadEnd, _ := wire.DecodeInt(sections[costBucketSection], overloadEndField)
	m.overloadEnd.Store(overloadEnd)
	m.version.Store(uint32(version))
	m.publishTableBytes()
	if version < VersionContenders {
		return m.indexRestoredMoves()
	}
	return nil
}

// restoreStore replaces the store and the leases together, because leases refer to the store's key IDs.
// A lease query subtracts logTime from their deadlines, so it changes in the same critical section.
func (m *Machine) restoreStore(
	image kv.Image, leases *lease.Table, quotas quota.Table, sections *[sectionCount][]byte, logTime time.Duration,
) error {
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	keysByLease := map[int64][]restoredKey{}
	// A list of the records would take a quarter as much memory as the table of locks.
	var contenders []*coord.Contender
	var valueLengths []int32
	clear(m.movedContenders)
	err := m.store.Restore(image, func(id mvcc.KeyID, keyValue kv.KeyValue) {
		if keyValue.Lease != 0 {
			keysByLease[keyValue.Lease] = append(keysByLease[keyValue.Lease], restoredKey{id, keyValue.Key})
		}
		if coord.IsContender(&keyValue) {
			contenders = append(contenders, coord.NewContender(&keyValue, coord.Origin{}))
			valueLengths = append(valueLengths, int32(len(keyValue.Value)))
		}
	})
	if err != nil {
		return err
	}
	err = m.locks.Restore(sections[lockSection], slices.Clone(contenders))
	if err := errors.Join(err, m.queues.Restore(sections[queueSection])); err != nil {
		return err
	}
	m.restoreCopySizes(contenders, valueLengths)
	// The last transaction is a part of the former store, and would keep all of it alive.
	m.executor.transaction = nil
	m.leases, m.exactLeases, m.exactLeasesSequence = leases, nil, 0
	m.leaseCount.Store(int64(leases.GetCount()))
	m.logTime.Store(int64(logTime))
	m.quotas = quotas
	m.leaseCosts.Clear()
	for leaseID, keys := range keysByLease {
		target := leases.Find(leaseID)
		if target == nil {
			return fmt.Errorf("%d keys refer to the unknown lease %x", len(keys), leaseID)
		}
		m.attachRestoredKeys(target, keys)
	}
	return nil
}
