// Package objectstore keeps named, immutable objects in a directory or an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
)

// Store holds objects whose names are NAME or DIRECTORY/NAME. An object is never visible in part, and it is durable
// once its write has returned. A missing object gives fs.ErrNotExist. All methods are safe for concurrent use.
//
// Each method, and each read of an object, returns when its context ends, and fails after a timeout without progress.
// A write that has failed may still take effect, and may still read its content.
type Store interface {
	// CreateObject returns fs.ErrExist if the object exists. Of concurrent calls for one name, at most one succeeds.
	CreateObject(ctx context.Context, name string, content []byte) error
	// WriteObject creates or replaces an object, unless content fails.
	WriteObject(ctx context.Context, name string, content io.Reader, size int64) error
	// OpenObject returns the content. ctx also limits the reads.
	OpenObject(ctx context.Context, name string) (io.ReadCloser, error)
	// ListObjects returns the names in directory that follow afterName, without the directory, in ascending order.
	// It may omit an object that is created during the call.
	ListObjects(ctx context.Context, directory, afterName string) ([]string, error)
	// VisitObjects is ListObjects for a caller that may stop early. An error is its last element.
	VisitObjects(ctx context.Context, directory, afterName string) iter.Seq2[string, error]
	// VisitVersions is VisitObjects with each object's version, which costs a directory one call per object.
	VisitVersions(ctx context.Context, directory, afterName string) iter.Seq2[ObjectVersion, error]
	// ShareObjects gives the named objects and directories the permissions that new ones get, if the store is shared.
	ShareObjects(ctx context.Context, names ...string) error
	// RemoveObjects removes the objects in the order of names. They need not exist.
	RemoveObjects(ctx context.Context, names []string) error
}

// ObjectVersion is an element of a listing. Its Version changes when the object is replaced, truncated or written to.
type ObjectVersion struct {
	Name, Version string
}

// Open returns the store at location, which is a directory or an s3:// URL. It makes no request.
func Open(location string) (Store, error) {
	switch {
	case location == "":
		return nil, errors.New("the location is empty, expected a directory or s3://BUCKET/PREFIX")
	case strings.HasPrefix(location, "s3://"):
		return openBucket(location)
	case strings.Contains(location, "://"):
		return nil, fmt.Errorf("the location is %q, expected a directory or s3://BUCKET/PREFIX", location)
	}
	return directoryStore{location}, nil
}
