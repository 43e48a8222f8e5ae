package wire

// findFirstMessage returns the first length-delimited field of message, and its number or 0.
func findFirstMessage(message []byte) (content []byte, number uint64) {
	for reader := NewReader(message); reader.Next(); {
		if reader.Tag&7 == BytesType {
			return reader.Bytes, reader.Tag >> 3
		}
	}
	return nil, 0
}

// FindKey returns the key of a range, put or delete request, or nil. It does not validate the request.
func FindKey(request []byte) (key []byte) {
	for reader := NewReader(request); reader.Next(); {
		if reader.Tag == 1<<3|BytesType {
			key = reader.Bytes
		}
	}
	return key
}

// FindFirstTxnKey returns the key of a transaction's first compare or operation, or nil. It does not validate the request.
func FindFirstTxnKey(request []byte) []byte {
	const compareField = 1
	for range MaxTxnOperations {
		element, number := findFirstMessage(request)
		if number == compareField {
			var compare Compare
			_ = compare.decodeFields(element) // The handler reports a malformed request.
			return compare.Key
		}
		if request, number = findFirstMessage(element); number != uint64(OperationTxn) {
			return FindKey(request)
		}
	}
	return nil
}

// FindFirstSuccess returns the request of the first operation in a transaction's success branch, or nil.
// It follows the rule that a oneof keeps its last member, but merges no messages.
func FindFirstSuccess(request []byte) (operation []byte) {
	for reader := NewReader(request); reader.Next(); {
		if reader.Tag != 2<<3|BytesType {
			continue
		}
		for member := NewReader(reader.Bytes); member.Next(); {
			if member.Tag&7 == BytesType && member.Tag>>3 <= uint64(OperationTxn) {
				operation = member.Bytes
			}
		}
		break
	}
	return operation
}
