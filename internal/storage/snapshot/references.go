package snapshot

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/storage/vfs"
)

// A blob whose large values are in the WAL is saved as a recipe, and the WAL's segments become its sources through hard links.
// A recipe is a series of uvarints and literal bytes that ends after a literal:
//
//	literal length, literal, index in blobInfo.Sources, offset from that source's StartOffset, value length, ...
const (
	// maxSourceBytesFactor limits the size of all sources, as a multiple of the values that a snapshot needs from them.
	maxSourceBytesFactor = 2
	// A recipe of at most 1/inlineRecipeDivisor of its blob is part of the manifest, which saves a file and its sync.
	inlineRecipeDivisor = 512
)

// sourceInfo describes the values that one blob takes from one file. They lie in the blocks [StartOffset, EndOffset).
type sourceInfo struct {
	FileNumber  uint64 `json:"fileNumber"`
	FileBytes   int    `json:"fileBytes"`
	ValueBytes  int    `json:"valueBytes"`
	StartOffset int    `json:"startOffset"`
	EndOffset   int    `json:"endOffset"`
}

func (s sourceInfo) isInvalid() bool {
	return s.StartOffset < 0 || s.EndOffset <= s.StartOffset || s.EndOffset > s.FileBytes || (s.StartOffset|s.EndOffset)%vfs.BlockBytes != 0
}

// DurableValue is a slice of a chunk whose bytes are also at Location, in a file that never changes while it has another hard link.
type DurableValue struct {
	Content  []byte
	Location vfs.Location
}

type reference struct {
	blobOffset, length int
	location           vfs.Location
}

func getAddress(content []byte) int { return int(uintptr(unsafe.Pointer(unsafe.SliceData(content)))) }

// AddReferences lets the save refer to values instead of writing them. Those of one chunk must be in ascending order, and
// those of no chunk are ignored. It must precede CompleteSave. The manifest then needs cluster version 2.
func (d *PendingSave) AddReferences(values []DurableValue) {
	var indexes []int
	for index, blob := range d.blobs {
		if index > 0 && len(blob) > 0 {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(left, right int) int { return cmp.Compare(getAddress(d.blobs[left]), getAddress(d.blobs[right])) })
	// The blobs and the values are alive at the same time, so an address identifies the same bytes in both.
	for _, value := range values {
		count := sort.Search(len(indexes), func(i int) bool { return getAddress(d.blobs[indexes[i]]) > getAddress(value.Content) })
		if count == 0 {
			continue
		}
		index := indexes[count-1]
		if offset := getAddress(value.Content) - getAddress(d.blobs[index]); offset+len(value.Content) <= len(d.blobs[index]) {
			d.references[index] = append(d.references[index], reference{offset, len(value.Content), value.Location})
		}
	}
}

// sourceUsage sums the values that all blobs take from one file. path is set if the file is not linked yet.
type sourceUsage struct {
	path                  string
	fileBytes, valueBytes int
}

// sourceSet holds the sources of one attempt at a save.
type sourceSet struct {
	usages      map[uint64]sourceUsage
	fileNumbers map[string]uint64
}

// linkSources selects the densest of the files that pending could refer to, within maxSourceBytesFactor, and links the new ones.
func (s *Store) linkSources(pending *PendingSave) sourceSet {
	set := sourceSet{map[uint64]sourceUsage{}, map[string]uint64{}}
	for index, key := range pending.keys {
		for _, source := range s.savedChunks[key].Sources {
			set.usages[source.FileNumber] = sourceUsage{"", source.FileBytes, set.usages[source.FileNumber].valueBytes + source.ValueBytes}
		}
		for _, r := range pending.references[index] {
			fileNumber := set.fileNumbers[r.location.Path]
			if fileNumber == 0 {
				fileNumber = s.allocateFileNumber()
				set.fileNumbers[r.location.Path] = fileNumber
			}
			set.usages[fileNumber] = sourceUsage{r.location.Path, r.location.FileBytes, set.usages[fileNumber].valueBytes + r.length}
		}
	}
	fileNumbers := slices.SortedFunc(maps.Keys(set.usages), func(leftNumber, rightNumber uint64) int {
		left, right := set.usages[leftNumber], set.usages[rightNumber]
		return cmp.Or(cmp.Compare(right.valueBytes*left.fileBytes, left.valueBytes*right.fileBytes), cmp.Compare(leftNumber, rightNumber))
	})
	budgetBytes := 0
	for _, fileNumber := range fileNumbers {
		usage := set.usages[fileNumber]
		budgetBytes += maxSourceBytesFactor*usage.valueBytes - usage.fileBytes
		// A WAL on another device cannot be linked. Its values are then written like any others.
		if budgetBytes < 0 || usage.path != "" && s.fileSystem.Link(usage.path, s.getBlobPath(fileNumber)) != nil {
			delete(set.usages, fileNumber)
			delete(set.fileNumbers, usage.path)
		} else if usage.path != "" {
			s.recycler.linkedNumbers[fileNumber] = true
			s.recycler.newLinkCount++
		}
	}
	return set
}

func (set sourceSet) containsAll(sources []sourceInfo) bool {
	return !slices.ContainsFunc(sources, func(source sourceInfo) bool { return set.usages[source.FileNumber].valueBytes == 0 })
}

// encodeRecipe returns blob itself and no sources if set has none of references.
func (set sourceSet) encodeRecipe(blob []byte, references []reference) (recipe []byte, sources []sourceInfo) {
	offset := 0
	for _, r := range references {
		fileNumber, location := set.fileNumbers[r.location.Path], r.location
		if fileNumber == 0 || r.blobOffset < offset {
			continue
		}
		if last := len(sources) - 1; last < 0 || sources[last].FileNumber != fileNumber || location.Offset < sources[last].StartOffset {
			sources = append(sources, sourceInfo{FileNumber: fileNumber, FileBytes: location.FileBytes, StartOffset: location.Offset &^ (vfs.BlockBytes - 1)})
		}
		source := &sources[len(sources)-1]
		source.ValueBytes += r.length
		source.EndOffset = max(source.EndOffset, vfs.RoundUpToBlock(location.Offset+r.length))
		recipe = protowire.AppendBytes(recipe, blob[offset:r.blobOffset])
		for _, field := range [...]int{len(sources) - 1, location.Offset - source.StartOffset, r.length} {
			recipe = binary.AppendUvarint(recipe, uint64(field))
		}
		offset = r.blobOffset + r.length
	}
	if sources == nil {
		return blob, nil
	}
	return protowire.AppendBytes(recipe, blob[offset:]), sources
}

var errMalformedRecipe = errors.New("malformed recipe")

var sourceBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// expandRecipe returns the content of blob, whose checksum the caller verifies.
func (s *Store) expandRecipe(blob *blobInfo, recipe []byte) (_ []byte, err error) {
	blocks := sourceBufferPool.Get().(*[]byte)
	defer sourceBufferPool.Put(blocks)
	content := make([]byte, 0, blob.Length)
	for readCount := uint64(0); ; {
		literal, size := protowire.ConsumeBytes(recipe)
		if size < 0 {
			return nil, errMalformedRecipe
		}
		if content, recipe = append(content, literal...), recipe[size:]; len(content) >= blob.Length {
			return content, nil
		}
		var fields [3]uint64
		for index := range fields {
			if fields[index], size = binary.Uvarint(recipe); size <= 0 {
				return nil, errMalformedRecipe
			}
			recipe = recipe[size:]
		}
		sourceIndex, offset, length := fields[0], fields[1], fields[2]
		if sourceIndex == readCount && sourceIndex < uint64(len(blob.Sources)) {
			source := blob.Sources[sourceIndex]
			if *blocks, err = vfs.ReadBlocks(s.fileSystem, s.getBlobPath(source.FileNumber), source.StartOffset, source.EndOffset, *blocks); err != nil {
				return nil, fmt.Errorf("read %s: %w", s.getBlobPath(source.FileNumber), err)
			}
			readCount++
		}
		if readCount == 0 || sourceIndex != readCount-1 || offset > uint64(len(*blocks)) || length > uint64(len(*blocks))-offset {
			return nil, errMalformedRecipe
		}
		content = append(content, (*blocks)[offset:offset+length]...)
	}
}
