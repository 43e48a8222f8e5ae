package archive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"quorate/internal/replica"
	"quorate/internal/service/backup"
	"quorate/internal/storage/snapshot"
)

const (
	baseDirectory  = "base"
	baseNameFormat = "%020d-%020d-%020d-%x.backup"
)

// Base describes a base snapshot, as its name does.
type Base struct {
	Index     uint64
	Revision  int64
	Time      time.Time
	ClusterID uint64
}

// GetName returns the name of the object.
func (b Base) GetName() string {
	return baseDirectory + "/" + fmt.Sprintf(baseNameFormat, b.Index, b.Revision, b.Time.UnixMicro(), b.ClusterID)
}

// parseBaseName takes a name in baseDirectory.
func parseBaseName(name string) (base Base, isBase bool) {
	var unixMicroseconds int64
	_, err := fmt.Sscanf(name, baseNameFormat, &base.Index, &base.Revision, &unixMicroseconds, &base.ClusterID)
	base.Time = time.UnixMicro(unixMicroseconds).UTC()
	return base, err == nil && base.GetName() == baseDirectory+"/"+name
}

// ListBases returns the bases, the oldest first.
func (a *Archive) ListBases(ctx context.Context) (bases []Base, _ error) {
	names, err := a.store.ListObjects(ctx, baseDirectory, "")
	for _, name := range names {
		if base, isBase := parseBaseName(name); isBase {
			bases = append(bases, base)
		}
	}
	return bases, err
}

// listOwnBases is ListBases for the archiver, to which a base of another cluster must not replace one of its own.
func (a *Archive) listOwnBases(ctx context.Context) ([]Base, error) {
	bases, err := a.ListBases(ctx)
	return slices.DeleteFunc(bases, func(base Base) bool { return base.ClusterID != a.ClusterID }), err
}

// verifyBaseChecksum returns an *ObjectError for a damaged base, without holding it in memory.
func (a *Archive) verifyBaseChecksum(ctx context.Context, base Base) error {
	content, err := a.store.OpenObject(ctx, base.GetName())
	if err != nil {
		return err
	}
	defer content.Close()
	verifier := backup.NewTrailerVerifier()
	for buffer := make([]byte, 1<<20); err == nil; {
		var byteCount int
		byteCount, err = content.Read(buffer)
		verifier.AddBytes(buffer[:byteCount])
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if err := verifier.VerifyTrailer(); err != nil {
		return newObjectError(base.GetName(), "is damaged or truncated: %v", err)
	}
	return nil
}

// loadBase returns an *ObjectError unless the base is intact, of this cluster, and at its own name.
func (a *Archive) loadBase(ctx context.Context, base Base) (*replica.Replayer, error) {
	name := base.GetName()
	if err := a.checkCluster(name, base.ClusterID); err != nil {
		return nil, err
	}
	content, err := a.store.OpenObject(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newObjectError(name, "is missing")
	} else if err != nil {
		return nil, err
	}
	defer content.Close()
	reader := bufio.NewReader(content)
	saved, err := snapshot.Read(reader)
	if errors.Is(err, snapshot.ErrDamaged) {
		return nil, newObjectError(name, "is damaged or truncated: %v", err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if _, err := reader.ReadByte(); err == nil {
		return nil, newObjectError(name, "is damaged: bytes follow its checksum")
	}
	replayer, err := replica.NewReplayer(saved)
	if err != nil {
		return nil, newObjectError(name, "cannot be loaded: %v", err)
	}
	// An image of cluster version 4 names no cluster.
	if ancestorIDs := replayer.Machine.GetOrigin().AncestorIDs; len(ancestorIDs) > 0 {
		if err := a.checkCluster(name, ancestorIDs[len(ancestorIDs)-1]); err != nil {
			return nil, err
		}
	}
	replayer.Machine.AddAncestors(a.ClusterID)
	if revision := replayer.Machine.GetStore().GetRevision(); saved.Position.Index != base.Index || revision != base.Revision {
		return nil, newObjectError(name, "holds index %d and revision %d", saved.Position.Index, revision)
	}
	replayer.VerifiesHashes = true
	return replayer, nil
}
