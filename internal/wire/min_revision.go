package wire

import "strconv"

// MinRevisionMetadataKey lets a serializable read with ProxiedMetadataKey skip the read barrier on a replica that has
// this decimal revision. Release 0.4 ignores it.
const MinRevisionMetadataKey = "quorate-min-revision"

// GetMinRevision returns the value of MinRevisionMetadataKey.
func GetMinRevision(call interface{ GetMetadata(key string) string }) (revision int64, exists bool) {
	text := call.GetMetadata(MinRevisionMetadataKey)
	if text == "" {
		return 0, false
	}
	revision, err := strconv.ParseInt(text, 10, 64)
	return revision, err == nil
}
