package wire

// ProbeMethod is a unary method with an empty request. A replica answers it after a
// read barrier, with a batchrpc.Status. Like /readyz, it needs no user.
const ProbeMethod = "/quorate.v1.Proxy/Probe"

// ProxiedMetadataKey marks a call that a proxy forwards. A replica
// does not take such a call's user from the connection's certificate.
const ProxiedMetadataKey = "quorate-proxied"

// DecodeResponseHeader returns the header of any etcd response.
func DecodeResponseHeader(message []byte) (Header, error) {
	var header Header
	reader := NewReader(message)
	for reader.Next() {
		if reader.Tag == 1<<3|BytesType {
			if err := header.mergeFields(reader.Bytes); err != nil {
				return header, err
			}
		}
	}
	return header, reader.GetError()
}
