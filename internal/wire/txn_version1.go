package wire

// DecodeVersion1 is Decode for the log entries of cluster version 1. It keeps only the last occurrence
// of an operation's message, and counts unknown fields as elements.
func (t *TxnRequest) DecodeVersion1(message []byte) error {
	return t.decodeWith(txnDecoder{isVersion1: true}, message)
}
