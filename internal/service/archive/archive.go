// Package archive copies a cluster's committed log and base snapshots to an object store, and replays them.
//
// An archive holds these objects. Decimal numbers have 20 digits, so that the names sort by them.
//
//	archive.json                            the format and the cluster; created again if a bucket's age rule removes it
//	log/FIRST_INDEX.segment                 a replicationpb.Segment; the next one starts where it ends
//	base/INDEX-REVISION-TIME-CLUSTER.backup a backup file on which later entries replay; TIME in Unix microseconds
//	head.json                               a lower bound of the archive's end; precedes the log, and is replaced every segmentInterval
//
// Only one writer can create a segment, so any number of archivers extend one chain. If one reuses the name of a lost
// segment, their segments overlap until they have noticed it.
//
// Only indexes order the content. Times are bounds, which come from read barriers (timeline) and a vote of clocks (labelClock).
package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"quorate/internal/storage/objectstore"
)

const (
	formatVersion   = 1
	descriptionName = "archive.json"
	headName        = "head.json"
)

// ErrNoArchive means that no archiver has written to the location yet.
var ErrNoArchive = errors.New("the location holds no archive")

// ObjectError names an object that is missing, damaged or of another cluster.
type ObjectError struct {
	Name    string
	Problem string
}

func (e *ObjectError) Error() string { return e.Name + " " + e.Problem }

func newObjectError(name, format string, arguments ...any) error {
	return &ObjectError{Name: name, Problem: fmt.Sprintf(format, arguments...)}
}

// description is the content of archive.json.
type description struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     uint64 `json:"cluster_id,string"`
}

// Head is the content of head.json.
type Head struct {
	ClusterID uint64 `json:"cluster_id,string"`
	LastIndex uint64 `json:"last_index"`
	// Every write that was acknowledged before CurrentTime is at or before LastIndex. It is zero while no such time is known.
	CurrentTime time.Time `json:"current_time"`
	// ContactTime is that of the cluster's latest read barrier, so the head also changes while the log is stuck.
	// Release 0.5 omits it, and its CurrentTime can be late.
	ContactTime time.Time `json:"contact_time,omitzero"`
	// WriteInterval is the time since the same archiver's previous head.
	WriteInterval time.Duration `json:"write_interval_nanoseconds,omitempty"`
}

// getExactTime returns CurrentTime, or zero if release 0.5 has written it.
func (h Head) getExactTime() time.Time {
	if h.ContactTime.IsZero() {
		return time.Time{}
	}
	return h.CurrentTime
}

func (h Head) isEqual(other Head) bool {
	return h.LastIndex == other.LastIndex && h.CurrentTime.Equal(other.CurrentTime) && h.ContactTime.Equal(other.ContactTime)
}

// Archive is the archive of one cluster. It is safe for concurrent use.
type Archive struct {
	ClusterID uint64
	store     objectstore.Store
	// lacksDescription means that Open took ClusterID from a base.
	lacksDescription bool
}

// Open returns the existing archive in store, or ErrNoArchive.
func Open(ctx context.Context, store objectstore.Store) (*Archive, error) {
	a := &Archive{store: store}
	var described description
	switch err := a.readJSON(ctx, descriptionName, &described); {
	case errors.Is(err, fs.ErrNotExist):
		return openWithoutDescription(ctx, store)
	case err != nil:
		return nil, err
	case described.FormatVersion != formatVersion || described.ClusterID == 0:
		return nil, newObjectError(descriptionName, "has the format %d and the cluster %x, expected format %d",
			described.FormatVersion, described.ClusterID, formatVersion)
	}
	a.ClusterID = described.ClusterID
	return a, nil
}

// openWithoutDescription requires a base, because an archiver writes its other objects to an unmounted directory too.
func openWithoutDescription(ctx context.Context, store objectstore.Store) (*Archive, error) {
	a := &Archive{store: store, lacksDescription: true}
	bases, err := a.ListBases(ctx)
	if err != nil {
		return nil, err
	}
	if len(bases) > 0 {
		a.ClusterID = bases[len(bases)-1].ClusterID
		return a, nil
	}
	for _, err := range a.visitSegments(ctx, 0) {
		return nil, cmp.Or(err, newObjectError(descriptionName, "is missing"))
	}
	return nil, ErrNoArchive
}

// errUnconditionalStore refuses a store in which two archivers would overwrite each other's segments.
var errUnconditionalStore = errors.New("the object store ignores If-None-Match, which an archive needs")

// createArchive returns the archive in store, which is that of clusterID unless another has been created first.
func createArchive(ctx context.Context, store objectstore.Store, clusterID uint64) (*Archive, error) {
	if err := (&Archive{ClusterID: clusterID, store: store}).createDescription(ctx); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return Open(ctx, store)
}

func (a *Archive) createDescription(ctx context.Context) error {
	content, err := json.Marshal(description{FormatVersion: formatVersion, ClusterID: a.ClusterID})
	if err != nil {
		return err
	}
	return a.store.CreateObject(ctx, descriptionName, content)
}

// errArchiveReplaced stops an archiver whose directory was unmounted, or whose objects were removed.
var errArchiveReplaced = errors.New("the location no longer holds this archive")

// checkDescription also creates a description that has expired.
func (a *Archive) checkDescription(ctx context.Context) error {
	current, err := Open(ctx, a.store)
	if err == nil {
		err = a.checkCluster(descriptionName, current.ClusterID)
	}
	if _, isBad := errors.AsType[*ObjectError](err); isBad || errors.Is(err, ErrNoArchive) {
		return fmt.Errorf("%w: %w", errArchiveReplaced, err)
	}
	if err != nil || !current.lacksDescription {
		return err
	}
	if err := a.createDescription(ctx); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// checkExclusiveCreation verifies that the store refuses to create an object twice.
func (a *Archive) checkExclusiveCreation(ctx context.Context) error {
	// The first creation succeeds if the description has just expired.
	for range 2 {
		if err := a.createDescription(ctx); errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return errUnconditionalStore
}

// ReadHead returns an *ObjectError for a missing head, which an archive has from before its first base.
// Without it, the loss of the last segments would look like the archive's end.
func (a *Archive) ReadHead(ctx context.Context) (head Head, _ error) {
	switch err := a.readJSON(ctx, headName, &head); {
	case errors.Is(err, fs.ErrNotExist):
		return Head{}, newObjectError(headName, "is missing")
	case err != nil:
		return Head{}, err
	}
	return head, a.checkCluster(headName, head.ClusterID)
}

// createHead writes the head of an archive without a log, unless another archiver has.
func (a *Archive) createHead(ctx context.Context) error {
	content, err := json.Marshal(Head{ClusterID: a.ClusterID})
	if err != nil {
		return err
	}
	if err := a.store.CreateObject(ctx, headName, content); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (a *Archive) writeHead(ctx context.Context, head Head) error {
	content, err := json.Marshal(head)
	if err != nil {
		return err
	}
	return a.store.WriteObject(ctx, headName, bytes.NewReader(content), int64(len(content)))
}

func (a *Archive) checkCluster(name string, clusterID uint64) error {
	if clusterID != a.ClusterID {
		return newObjectError(name, "belongs to cluster %x, expected %x", clusterID, a.ClusterID)
	}
	return nil
}

func (a *Archive) readJSON(ctx context.Context, name string, value any) error {
	content, err := a.readObject(ctx, name)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return newObjectError(name, "is damaged: %v", err)
	}
	return nil
}

func (a *Archive) readObject(ctx context.Context, name string) ([]byte, error) {
	content, err := a.store.OpenObject(ctx, name)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
}

func (a *Archive) checkExistence(ctx context.Context, name string) error {
	content, err := a.store.OpenObject(ctx, name)
	if err != nil {
		return err
	}
	return content.Close()
}
