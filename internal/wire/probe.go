package wire

import "google.golang.org/protobuf/encoding/protowire"

// probeWriteNumbersField is the field of a probe's response that holds Lineage.AcceptsWriteNumbers.
const probeWriteNumbersField = 16

// ProbeAncestorField is the repeated field of a probe's response that holds Lineage.AncestorIDs.
const ProbeAncestorField = 14

// HistoryClaim is the request of ProbeMethod from a client or proxy that connects: it has seen Revision in ClusterID.
// A replica of that cluster refuses the probe if it is below Revision after its read barrier.
type HistoryClaim struct {
	ClusterID uint64
	Revision  int64
}

// Encode returns a nonempty message, because a proxy answers an empty probe itself.
func (c HistoryClaim) Encode() []byte {
	return AppendInt(AppendInt(nil, 1, int64(c.ClusterID)), 2, max(c.Revision, 1))
}

// DecodeHistoryClaim returns the zero value for an empty message.
func DecodeHistoryClaim(message []byte) (HistoryClaim, error) {
	clusterID, err := DecodeInt(message, 1)
	if err != nil {
		return HistoryClaim{}, err
	}
	revision, err := DecodeInt(message, 2)
	return HistoryClaim{uint64(clusterID), revision}, err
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
