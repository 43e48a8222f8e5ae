package fsm

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/state/auth"
	"quorate/internal/state/lease"
	"quorate/internal/state/mvcc"
	"quorate/internal/storage/snapshot"
)

// An image has the store's chunks. Its metadata is
//
//	imageFormat (1 byte) | log time (8) | length (varint), leases | length (varint), auth state | the store's metadata
//
// The keys of a lease are not saved: Restore finds them in the store.
const (
	imageFormat      = 1
	imageHeaderBytes = 9
)

// Capture is the machine's content at one applied index.
type Capture struct {
	store     *mvcc.Capture
	leases    []lease.Record
	authState *auth.State
	logTime   time.Duration
}

// Capture records the current content. It copies 24 bytes per lease and no key.
// It completes a pending range delete first.
func (m *Machine) Capture() *Capture {
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	return &Capture{store: m.store.Capture(), leases: m.leases.CopyRecords(), authState: m.GetAuthState(), logTime: m.GetLogTime()}
}

// BuildImage encodes the capture. Call it at most once, on any goroutine.
func (c *Capture) BuildImage() snapshot.Image {
	image := c.store.BuildImage()
	slices.SortFunc(c.leases, func(left, right lease.Record) int { return cmp.Compare(left.ID, right.ID) })
	metadata := binary.LittleEndian.AppendUint64([]byte{imageFormat}, uint64(c.logTime))
	metadata = binary.AppendUvarint(metadata, uint64(len(c.leases)*lease.RecordBytes))
	metadata = slices.Grow(metadata, len(c.leases)*lease.RecordBytes)
	for _, record := range c.leases {
		metadata = lease.AppendRecord(metadata, record)
	}
	image.Metadata = append(protowire.AppendBytes(metadata, c.authState.Encode()), image.Metadata...)
	return image
}

// Restore replaces the machine's content by image. After an error the machine must not be used.
// The next entry's log time must not be below the image's, which GetLogTime returns.
func (m *Machine) Restore(image snapshot.Image) error {
	metadata := image.Metadata
	if len(metadata) < imageHeaderBytes || metadata[0] != imageFormat {
		return fmt.Errorf("restore state machine: metadata of %d bytes does not start with format %d", len(metadata), imageFormat)
	}
	var sections [2][]byte
	remaining := metadata[imageHeaderBytes:]
	for index := range sections {
		section, size := protowire.ConsumeBytes(remaining)
		if size < 0 {
			return fmt.Errorf("restore state machine: metadata section %d is truncated", index)
		}
		sections[index], remaining = section, remaining[size:]
	}
	leases, leaseErr := lease.DecodeTable(sections[0])
	authState, authErr := auth.DecodeState(sections[1])
	if err := errors.Join(leaseErr, authErr); err != nil {
		return fmt.Errorf("restore state machine: %w", err)
	}
	// Readers must not see the new keys under the old permissions.
	m.authState.Store(authState)
	if err := m.restoreStore(snapshot.Image{Metadata: remaining, Chunks: image.Chunks}, leases); err != nil {
		return fmt.Errorf("restore state machine: %w", err)
	}
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	m.leases = leases
	m.logTime.Store(int64(binary.LittleEndian.Uint64(metadata[1:])))
	return nil
}

// restoreStore also attaches the restored keys to leases.
func (m *Machine) restoreStore(image snapshot.Image, leases *lease.Table) error {
	var attachErr error
	err := m.store.Restore(image, func(keyValue mvcc.KeyValue) {
		if target := leases.Find(keyValue.Lease); target != nil {
			target.AttachKey(keyValue.Key)
		} else {
			attachErr = fmt.Errorf("the key of revision %d refers to the unknown lease %x", keyValue.ModRevision, keyValue.Lease)
		}
	})
	return errors.Join(err, attachErr)
}
