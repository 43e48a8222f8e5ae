package mvcc

const (
	summarySampleCount = 8
	minSummarizedCount = 4 * summarySampleCount
)

// Summarizer is offered a run of keyCount consecutive keys as evenly spaced samples, which include the
// first and the last. If it returns true, Scan does not visit the run. samples is valid only during the call.
type Summarizer func(samples []KeyValue, keyCount int64) bool

type summaryState struct {
	summarize Summarizer
	samples   [summarySampleCount]KeyValue
}

// SetSummarizer makes Scan offer whole leaves to summarize.
func (r *reader) SetSummarizer(summarize Summarizer) { r.summary = &summaryState{summarize: summarize} }

func (r *reader) trySummarizeLeaf(leaf *node, bounds keyRange) bool {
	keyCount, isKnown := r.getKeyCount(leaf)
	slotIndexes := leaf.order.Load().getSlotIndexes()
	if !isKnown || keyCount < minSummarizedCount || len(bounds.start)+len(bounds.end) > 0 {
		return false
	}
	var sampledIndexes [summarySampleCount]uint8
	for index := range sampledIndexes {
		sampledIndexes[index] = slotIndexes[index*(len(slotIndexes)-1)/(summarySampleCount-1)]
	}
	var buffer [summarySampleCount]recordRef
	refs := r.resolveSlots(buffer[:0], leaf, sampledIndexes[:])
	r.state.prefetchRecords(refs)
	for index, ref := range refs {
		if r.state.readValue(ref, &r.summary.samples[index]) == nil {
			return false
		}
	}
	return r.summary.summarize(r.summary.samples[:], keyCount)
}
