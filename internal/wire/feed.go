package wire

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
	"quorate/internal/platform/cores"
)

// A feed is the one stream on which a proxy receives the events of all its watches. Each subscription
// names a range and carries its own token. The server sends two kinds of FeedResponse:
//
//   - An update has the events of the subscribed ranges since the previous update, each once, through its
//     header's revision. A subscription is covered from the update after the one that has its reply.
//     An update may omit the events of the ranges that it lists as gaps.
//   - A page answers a fetch, with which the proxy reads gaps and old revisions.
const (
	FeedMethod = "/quorate.v2.Proxy/Feed"
	// FeedCompressionKey with the value FeedCompressionZstd allows the compression of the events of an update or a page.
	FeedCompressionKey  = "quorate-feed-compression"
	FeedCompressionZstd = "zstd"
	// MaxFeedFetchCount bounds the unanswered fetches of a feed.
	MaxFeedFetchCount = 4096
)

const (
	compressedEventsField = 12
	minCompressibleBytes  = 2 << 10
	maxCompressibleBytes  = 4 << 20
)

// FeedRequestKind selects the fields of a FeedRequest that apply. A server ignores an unknown kind.
type FeedRequestKind int64

// Kinds of FeedRequest. All but fetches are handled in order.
const (
	// FeedSubscribe gets a FeedReply. For an existing subscription it only repeats the authorization.
	FeedSubscribe FeedRequestKind = iota + 1
	FeedUnsubscribe
	// FeedRefresh gets an update, with IsRefreshed, at a revision that was current after the request.
	FeedRefresh
	// FeedFetch gets a FeedPage of a subscription's range.
	FeedFetch
	// FeedResume gets an empty FeedReply. From the update with that reply on, the feed covers all its ranges from From.Revision.
	FeedResume
)

// TokenProof is a replica's signature that a token was accepted for a subscription. With it, every replica accepts that
// token for further subscriptions even after its expiry, but not after its revocation. The zero value is no proof.
type TokenProof [16]byte

func (p *TokenProof) appendField(buffer []byte, number protowire.Number) []byte {
	if *p == (TokenProof{}) {
		return buffer
	}
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), p[:])
}

func decodeTokenProof(field []byte) (proof TokenProof) {
	copy(proof[:], field)
	return proof
}

// FeedRequest is a message from a proxy.
type FeedRequest struct {
	Kind           FeedRequestKind
	SubscriptionID int64
	HasPrevious    bool

	Token, Key, End string
	NeedsBarrier    bool
	// IsKnownCaller accepts an expired Token if it has other subscriptions on the feed.
	IsKnownCaller bool
	TokenProof    TokenProof

	FetchID                                            int64
	From                                               kv.Position
	ExcludesPut, ExcludesDelete, IsMeasurement, IsBulk bool
	// AllowsGaps means that the proxy would evict the range's new events unused. It holds until the range's next fetch.
	AllowsGaps bool
	// OmitsContenderState applies to a measurement for a proxy without FeedContenderStateKey.
	OmitsContenderState bool
}

// Append appends the encoding of r.
func (r *FeedRequest) Append(buffer []byte) []byte {
	buffer = AppendBool(AppendInt(AppendInt(buffer, 1, int64(r.Kind)), 2, r.SubscriptionID), 3, r.HasPrevious)
	buffer = AppendBytes(AppendBytes(AppendBytes(buffer, 4, []byte(r.Token)), 5, []byte(r.Key)), 6, []byte(r.End))
	buffer = AppendBool(AppendBool(buffer, 7, r.NeedsBarrier), 8, r.IsKnownCaller)
	buffer = AppendInt(AppendInt(AppendInt(buffer, 9, r.FetchID), 10, r.From.Revision), 11, r.From.EventIndex)
	buffer = AppendBool(AppendBool(buffer, 12, r.ExcludesPut), 13, r.ExcludesDelete)
	if r.AllowsGaps {
		buffer = append(protowire.AppendTag(buffer, 16, protowire.VarintType), 1)
	}
	buffer = AppendExtension(buffer, 18, protowire.EncodeBool(r.OmitsContenderState))
	return r.TokenProof.appendField(AppendBool(AppendBool(buffer, 14, r.IsMeasurement), 15, r.IsBulk), 17)
}

// flatMessage holds the last value of each field with a number up to 18.
type flatMessage struct {
	integers [19]int64
	strings  [19][]byte
}

func (m *flatMessage) decodeFields(message []byte) error {
	reader := NewReader(message)
	for reader.Next() {
		switch number := reader.Tag >> 3; {
		case number >= uint64(len(m.integers)):
		case reader.Tag&7 == VarintType:
			m.integers[number] = int64(reader.Varint)
		case reader.Tag&7 == BytesType:
			m.strings[number] = reader.Bytes
		}
	}
	return reader.GetError()
}

// Decode replaces r with the content of message.
func (r *FeedRequest) Decode(message []byte) error {
	var m flatMessage
	err := m.decodeFields(message)
	*r = FeedRequest{
		Kind: FeedRequestKind(m.integers[1]), SubscriptionID: m.integers[2], HasPrevious: m.integers[3] != 0,
		Token: string(m.strings[4]), Key: string(m.strings[5]), End: string(m.strings[6]),
		NeedsBarrier: m.integers[7] != 0, IsKnownCaller: m.integers[8] != 0,
		FetchID: m.integers[9], From: kv.Position{Revision: m.integers[10], EventIndex: m.integers[11]},
		ExcludesPut: m.integers[12] != 0, ExcludesDelete: m.integers[13] != 0, IsMeasurement: m.integers[14] != 0, IsBulk: m.integers[15] != 0,
		AllowsGaps: m.integers[16] != 0, TokenProof: decodeTokenProof(m.strings[17]),
		OmitsContenderState: m.integers[18] != 0,
	}
	if r.Kind == FeedFetch && (r.FetchID == 0 || r.From.Revision <= 0 || r.From.EventIndex < 0) {
		return ErrMalformed
	}
	return err
}

// FeedReply answers FeedSubscribe.
type FeedReply struct {
	// Revision and CompactRevision are a replica's, after the read barrier if one was requested.
	Revision, CompactRevision int64
	// Refusal is a watch's cancel_reason, or empty.
	Refusal    string
	TokenProof TokenProof
	// UnchangedRevision, if not 0, says that the subscribed key has no event from it through the update's revision.
	UnchangedRevision int64
}

// FeedGap is a range in etcd's convention.
type FeedGap struct{ Key, End []byte }

// AllKeysGap contains every key.
var AllKeysGap = FeedGap{Key: []byte{0}, End: []byte{0}}

// FeedPage answers FeedFetch. If only FetchID is set, the fetch must be repeated.
type FeedPage struct {
	FetchID, CompactRevision  int64
	Next                      kv.Position
	EventCount, MeasuredBytes int
}

// FeedResponse is a page if Page.FetchID is set, and otherwise an update.
type FeedResponse struct {
	Header          Header
	CompactRevision int64
	// RevokedIDs lists the subscriptions that the server has removed. It applies before the other fields.
	RevokedIDs  []int64
	Replies     []FeedReply
	Gaps        []FeedGap
	IsRefreshed bool
	Page        FeedPage
	// Events is the input for NewEventReader.
	Events []byte
	// HasContenderStates means that no process has removed a kv.ContenderState from the events, or from a measurement
	// that has asked for them.
	HasContenderStates bool
}

// AppendPrefix appends all fields except the events, which follow as they are, or through AppendDeltaEvents or AppendCompressedEvents.
func (r *FeedResponse) AppendPrefix(buffer []byte) []byte {
	buffer = AppendBool(buffer, 8, r.HasContenderStates)
	if page := &r.Page; page.FetchID != 0 {
		buffer, offset := BeginMessage(buffer, 7)
		buffer = AppendInt(AppendInt(AppendInt(buffer, 1, page.FetchID), 2, page.CompactRevision), 3, page.Next.Revision)
		return EndMessage(AppendInt(AppendInt(AppendInt(buffer, 4, page.Next.EventIndex), 5, int64(page.EventCount)), 6, int64(page.MeasuredBytes)), offset)
	}
	buffer = AppendInt(AppendHeader(buffer, r.Header), 2, r.CompactRevision)
	for _, id := range r.RevokedIDs {
		buffer = protowire.AppendVarint(append(buffer, 3<<3|VarintType), uint64(id))
	}
	for _, reply := range r.Replies {
		nested, offset := BeginMessage(buffer, 4)
		nested = AppendBytes(AppendInt(AppendInt(nested, 1, reply.Revision), 2, reply.CompactRevision), 3, []byte(reply.Refusal))
		nested = AppendInt(reply.TokenProof.appendField(nested, 4), 5, reply.UnchangedRevision)
		buffer = EndMessage(nested, offset)
	}
	for _, gap := range r.Gaps {
		nested, offset := BeginMessage(buffer, 5)
		buffer = EndMessage(AppendBytes(AppendBytes(nested, 1, gap.Key), 2, gap.End), offset)
	}
	return AppendBool(buffer, 6, r.IsRefreshed)
}

// Decode replaces r with a copy of the content of message, and decompresses its events.
func (r *FeedResponse) Decode(message []byte) (err error) {
	*r = FeedResponse{}
	reader := NewReader(message)
	for remaining := message; err == nil && reader.Next(); remaining = reader.remaining {
		switch reader.Tag {
		case 1<<3 | BytesType:
			err = r.Header.Decode(reader.Bytes)
		case 2<<3 | VarintType:
			r.CompactRevision = int64(reader.Varint)
		case 3<<3 | VarintType:
			r.RevokedIDs = append(r.RevokedIDs, int64(reader.Varint))
		case 4<<3 | BytesType:
			var m flatMessage
			err = m.decodeFields(reader.Bytes)
			r.Replies = append(r.Replies, FeedReply{
				Revision: m.integers[1], CompactRevision: m.integers[2], Refusal: string(m.strings[3]),
				TokenProof: decodeTokenProof(m.strings[4]), UnchangedRevision: m.integers[5],
			})
		case 5<<3 | BytesType:
			var m flatMessage
			err = m.decodeFields(bytes.Clone(reader.Bytes))
			r.Gaps = append(r.Gaps, FeedGap{Key: m.strings[1], End: m.strings[2]})
		case 6<<3 | VarintType:
			r.IsRefreshed = reader.Varint != 0
		case 7<<3 | BytesType:
			var m flatMessage
			err = m.decodeFields(reader.Bytes)
			r.Page = FeedPage{
				FetchID: m.integers[1], CompactRevision: m.integers[2], Next: kv.Position{Revision: m.integers[3], EventIndex: m.integers[4]},
				EventCount: int(m.integers[5]), MeasuredBytes: int(m.integers[6]),
			}
		case 8<<3 | VarintType:
			r.HasContenderStates = reader.Varint != 0
		case eventsField<<3 | BytesType:
			r.Events = bytes.Clone(remaining)
			return nil
		case deltaEventsField<<3 | BytesType:
			r.Events, err = decodeDeltaEvents(reader.Bytes)
		case compressedEventsField<<3 | BytesType:
			r.Events, err = getEventDecoder().DecodeAll(reader.Bytes, nil)
		}
	}
	if err != nil {
		return err
	}
	return reader.GetError()
}

var getEventEncoder = sync.OnceValue(func() *zstd.Encoder {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(min(cores.GetCount(), 4)),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17))
	if err != nil {
		panic(fmt.Sprintf("create zstd encoder: %v", err))
	}
	return encoder
})

var getEventDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*maxCompressibleBytes))
	if err != nil {
		panic(fmt.Sprintf("create zstd decoder: %v", err))
	}
	return decoder
})

// IsCompressible reports whether events has a size that AppendCompressedEvents accepts.
func IsCompressible(events []byte) bool {
	return len(events) >= minCompressibleBytes && len(events) <= maxCompressibleBytes
}

// AppendCompressedEvents appends the field that replaces the events of an update.
func AppendCompressedEvents(buffer, events []byte) []byte {
	buffer, offset := BeginMessage(buffer, compressedEventsField)
	return EndMessage(getEventEncoder().EncodeAll(events, buffer), offset)
}
