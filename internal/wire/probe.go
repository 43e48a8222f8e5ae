package wire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// probeWriteNumbersField is the field of a probe's response that holds Lineage.AcceptsWriteNumbers.
const probeWriteNumbersField = 16

// ProbeAncestorField is the repeated field of a probe's response that holds Lineage.AncestorIDs.
const ProbeAncestorField = 14

// HistoryClaim is the request of ProbeMethod from a client or proxy that connects: it has seen Revision in ClusterID.
// A replica of that cluster refuses the probe if it is below Revision after its read barrier.
type HistoryClaim struct {
	ClusterID uint64
	Revision  int64
	// RevisionProof is the latest that a proxy has received. It replaces credentials, which a proxy may lack.
	RevisionProof []byte
}

// Encode returns a nonempty message, because a proxy answers an empty probe itself.
func (c HistoryClaim) Encode() []byte {
	return AppendBytes(AppendInt(AppendInt(nil, 1, int64(c.ClusterID)), 2, max(c.Revision, 1)), 3, c.RevisionProof)
}

// DecodeHistoryClaim returns the zero value for an empty message.
func DecodeHistoryClaim(message []byte) (claim HistoryClaim, err error) {
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | VarintType:
			claim.ClusterID = reader.Varint
		case 2<<3 | VarintType:
			claim.Revision = int64(reader.Varint)
		case 3<<3 | BytesType:
			claim.RevisionProof = bytes.Clone(reader.Bytes)
		}
	}
	return claim, reader.GetError()
}

// Lineage is the part of a probe's response that identifies the server's history.
type Lineage struct {
	Header      Header
	AncestorIDs []uint64
	// AcceptsWriteNumbers answers a probe with the metadata WriteNumberMetadataKey. Any other server would ignore
	// the number of a write, and so execute each copy.
	AcceptsWriteNumbers bool
}

// AppendAcceptsWriteNumbers sets Lineage.AcceptsWriteNumbers in a probe's response.
func AppendAcceptsWriteNumbers(response []byte) []byte {
	return append(protowire.AppendTag(response, probeWriteNumbersField, protowire.VarintType), 1)
}

// DecodeLineage ignores the other fields of a probe's response.
func DecodeLineage(response []byte) (lineage Lineage, err error) {
	reader := NewReader(response)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			if err := lineage.Header.Decode(reader.Bytes); err != nil {
				return Lineage{}, err
			}
		case probeWriteNumbersField<<3 | VarintType:
			lineage.AcceptsWriteNumbers = reader.Varint != 0
		case ProbeAncestorField<<3 | VarintType:
			lineage.AncestorIDs = append(lineage.AncestorIDs, reader.Varint)
		}
	}
	return lineage, reader.GetError()
}
