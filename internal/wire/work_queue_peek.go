package wire

// These functions read a few fields for a prefetch. They validate nothing, and their results may differ from Decode's.

// PeekSubmit returns the name of a SubmitRequest and the ID of its first item.
func PeekSubmit(message []byte) (name, id []byte) {
	return peekBytes(message, 1), peekBytes(peekBytes(message, 2), 1)
}

// peekBytes returns the first field of message with fieldNumber, or nil.
func peekBytes(message []byte, fieldNumber uint64) []byte {
	reader := NewReader(message)
	for reader.Next() {
		if reader.Tag == fieldNumber<<3|BytesType {
			return reader.Bytes
		}
	}
	return nil
}

// PeekComplete returns the fields of a CompleteRequest that identify its worker, and reads none after the token.
func PeekComplete(message []byte) (key []byte, leaseID, token int64) {
	reader := NewReader(message)
	for token == 0 && reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			key = reader.Bytes
		case 2<<3 | VarintType:
			leaseID = int64(reader.Varint)
		case 4<<3 | VarintType:
			token = int64(reader.Varint)
		}
	}
	return key, leaseID, token
}
