package wire

// Field numbers of requests that consist of integers.
const (
	// LeaseIDField is the ID in LeaseRevokeRequest and LeaseKeepAliveRequest.
	LeaseIDField         = 1
	TimeToLiveKeysField  = 2
	GrantTTLField        = 1
	GrantIDField         = 2
	CompactRevisionField = 1
)

// DecodeInt returns the integer field of message with the given number, or 0 if it is absent.
func DecodeInt(message []byte, number byte) (int64, error) {
	var value int64
	reader := NewReader(message)
	for reader.Next() {
		if reader.Tag == uint64(number)<<3|VarintType {
			value = int64(reader.Varint)
		}
	}
	return value, reader.GetError()
}

// DecodeGrant decodes a LeaseGrantRequest.
func DecodeGrant(message []byte) (id, ttlSeconds int64, err error) {
	if id, err = DecodeInt(message, GrantIDField); err != nil {
		return 0, 0, err
	}
	ttlSeconds, err = DecodeInt(message, GrantTTLField)
	return id, ttlSeconds, err
}

// AppendLeaseResponse appends a LeaseGrantResponse or LeaseKeepAliveResponse, which have the same fields.
func AppendLeaseResponse(buffer []byte, header Header, id, ttlSeconds int64) []byte {
	return AppendInt(AppendInt(AppendHeader(buffer, header), 2, id), 3, ttlSeconds)
}
