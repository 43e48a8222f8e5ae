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

// floorFileName holds a little-endian CRC-32 and a floorRecord in JSON. It is apart from
// the WAL, so that damage to the log does not lower it. The first release ignores the file.
const floorFileName = "floor"

type floorRecord struct {
	ClusterID  uint64           `json:"clusterID"`
	Floor      raft.Floor       `json:"floor"`
	Admissions []raft.Admission `json:"admissions"`
}

// loadFloor returns zero if the file is missing, damaged or of another cluster. The next message from a peer replaces it.
func loadFloor(config *Config) (floorRecord, error) {
	content, err := vfs.ReadFile(config.FS, filepath.Join(config.DataDirectory, floorFileName), nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return floorRecord{}, fmt.Errorf("read floor: %w", err)
	}
	var record floorRecord
	content = bytes.TrimRight(content, "\x00")
	if len(content) < crc32.Size || binary.LittleEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]) ||
		json.Unmarshal(content[crc32.Size:], &record) != nil || record.ClusterID != config.ClusterID {
		record = floorRecord{}
	}
	return record, nil
}

func saveFloor(config *Config, floor raft.Floor, admissions []raft.Admission) error {
	encoded, err := json.Marshal(floorRecord{config.ClusterID, floor, admissions})
	if err != nil {
		return err
	}
	content := append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded...)
	return vfs.ReplaceFile(config.FS, filepath.Join(config.DataDirectory, floorFileName), content)
}
