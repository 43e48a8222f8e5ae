// Package archive copies a cluster's committed log and base snapshots to an object store, and replays them.
//
// An archive holds these objects. Decimal numbers have 20 digits, so that the names sort by them.
//
//	archive.json                            the format and the cluster; created once
//	log/FIRST_INDEX.segment                 a replicationpb.Segment; the next one starts where it ends
//	base/INDEX-REVISION-TIME-CLUSTER.backup a backup file on which later entries replay; TIME in Unix microseconds
//	head.json                               a lower bound of the archive's end; precedes the log, and is replaced every segmentInterval
//
// Only one writer can create a segment, so any number of archivers extend one chain.
package archive

import (
	"bytes"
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
	// requestTimeout limits the requests to the store, except those for the content of a base.
	requestTimeout = time.Minute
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
	// CurrentTime is the archiver's time when it last had all acknowledged writes. They end at or before LastIndex.
	// It is zero until then.
	CurrentTime time.Time `json:"current_time"`
}

// Archive is the archive of one cluster. It is safe for concurrent use.
type Archive struct {
	ClusterID uint64
	store     objectstore.Store
}

// Open returns the existing archive in store, or ErrNoArchive.
func Open(ctx context.Context, store objectstore.Store) (*Archive, error) {
	a := &Archive{store: store}
	var described description
	switch err := a.readJSON(ctx, descriptionName, &described); {
	case errors.Is(err, fs.ErrNotExist):
		if indexes, _ := a.listSegments(ctx, 0); len(indexes) > 0 {
			return nil, newObjectError(descriptionName, "is missing")
		}
		return nil, ErrNoArchive
	case err != nil:
		return nil, err
	case described.FormatVersion != formatVersion || described.ClusterID == 0:
		return nil, newObjectError(descriptionName, "has the format %d and the cluster %x, expected format %d",
			described.FormatVersion, described.ClusterID, formatVersion)
	}
	a.ClusterID = described.ClusterID
	return a, nil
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
	return a.createObject(ctx, descriptionName, content)
}

// errArchiveReplaced stops an archiver whose directory was unmounted, or whose objects were removed.
var errArchiveReplaced = errors.New("the location no longer holds this archive")

func (a *Archive) checkDescription(ctx context.Context) error {
	current, err := Open(ctx, a.store)
	if err == nil {
		err = a.checkCluster(descriptionName, current.ClusterID)
	}
	if _, isBad := errors.AsType[*ObjectError](err); isBad || errors.Is(err, ErrNoArchive) {
		return fmt.Errorf("%w: %w", errArchiveReplaced, err)
	}
	return err
}

// checkExclusiveCreation verifies that the store refuses to create an object twice.
func (a *Archive) checkExclusiveCreation(ctx context.Context) error {
	switch err := a.createDescription(ctx); {
	case err == nil:
		return errUnconditionalStore
	case errors.Is(err, fs.ErrExist):
		return nil
	default:
		return err
	}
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
	if err := a.createObject(ctx, headName, content); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (a *Archive) writeHead(ctx context.Context, head Head) error {
	content, err := json.Marshal(head)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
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
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	content, err := a.store.OpenObject(ctx, name)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
}

func (a *Archive) checkExistence(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	content, err := a.store.OpenObject(ctx, name)
	if err != nil {
		return err
	}
	return content.Close()
}

func (a *Archive) createObject(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.store.CreateObject(ctx, name, content)
}

func (a *Archive) listObjects(ctx context.Context, directory, afterName string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.store.ListObjects(ctx, directory, afterName)
}
