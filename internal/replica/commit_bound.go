package replica

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
)

// commitBoundFileName holds a little-endian CRC-32 and a commitBoundRecord in JSON. It is apart from
// the WAL, so that damage to the log does not lower it.
const commitBoundFileName = "floor"

type commitBoundRecord struct {
	ClusterID     uint64              `json:"clusterID"`
	CommitBound   raft.CommitBound    `json:"floor"`
	Verifications []raft.Verification `json:"admissions"`
	DataLoss      raft.DataLoss       `json:"dataLoss,omitzero"`
	// IsTrusted is true from TrustDisk of the stopped replica until the next save.
	IsTrusted bool `json:"isTrusted,omitempty"`
}

// loadCommitBound returns zero if the file is missing or damaged. The next message from a peer replaces it.
func loadCommitBound(config *Config) (commitBoundRecord, error) {
	content, err := vfs.ReadFile(config.FS, filepath.Join(config.DataDirectory, commitBoundFileName), nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return commitBoundRecord{}, fmt.Errorf("read commit bound: %w", err)
	}
	var record commitBoundRecord
	content = bytes.TrimRight(content, "\x00")
	if len(content) < crc32.Size || binary.LittleEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]) ||
		json.Unmarshal(content[crc32.Size:], &record) != nil {
		record = commitBoundRecord{}
	}
	return record, nil
}

// selectCluster returns an empty record unless r is that of clusterID.
func (r commitBoundRecord) selectCluster(clusterID uint64) commitBoundRecord {
	if r.ClusterID != clusterID {
		return commitBoundRecord{ClusterID: clusterID}
	}
	return r
}

func saveCommitBound(config *Config, record commitBoundRecord) error {
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	content := append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded...)
	return vfs.ReplaceFile(config.FS, filepath.Join(config.DataDirectory, commitBoundFileName), content)
}
