package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
)

const pythonUserAgent = "User-Agent: python-requests/2.28.1\r\n"

// python3-etcd3gw parses each chunk as a document, and stops silently at one that is incomplete.
func TestWatchResponseWithoutMemoryIsOneChunkForPython(t *testing.T) {
	t.Parallel()
	valueSizes := []int{1, 100 << 10, 4 << 20}
	// These documents end around the end of the first segment, and of the second.
	for excessBytes := -60; excessBytes <= 0; excessBytes += 3 {
		valueSizes = append(valueSizes, segmentBytes*3/4+excessBytes, segmentBytes*3/2+excessBytes)
	}
	for _, valueBytes := range valueSizes {
		t.Run(strconv.Itoa(valueBytes), func(t *testing.T) {
			const responseCount = 2
			f := startStreamFixture(t, responseCount, valueBytes)
			if valueBytes < 1<<20 {
				f.budget.ForceReserve(testBudgetBytes)
				defer f.budget.Release(testBudgetBytes)
			}
			reader := bufio.NewReader(f.sendRequest("/v3/watch", "{}", false, pythonUserAgent))
			for testutil.RequireResult(reader.ReadString('\n'))(t) != "\r\n" {
				continue
			}
			for range responseCount {
				sizeLine := strings.TrimSpace(testutil.RequireResult(reader.ReadString('\n'))(t))
				chunk := make([]byte, testutil.RequireResult(strconv.ParseInt(sizeLine, 16, 32))(t)+int64(len("\r\n")))
				testutil.RequireResult(io.ReadFull(reader, chunk))(t)
				var document struct{ Result *etcdserverpb.WatchResponse }
				testutil.RequireNoError(t, json.Unmarshal(chunk, &document))
				if actualBytes := len(document.Result.Events[0].Kv.Value); actualBytes != valueBytes || !bytes.HasSuffix(chunk, []byte("}\n\r\n")) || len(chunk) > valueBytes*4/3+2*segmentBytes {
					t.Errorf("a chunk of %d bytes has a value of %d, expected a line with %d and little padding", len(chunk), actualBytes, valueBytes)
				}
			}
		})
	}
}

func TestFramedResponseEndsWithItsError(t *testing.T) {
	t.Parallel()
	response, err := http.ReadResponse(bufio.NewReader(startStreamFixture(t, 0, 0).sendRequest("/v3/watch", "{]", true, pythonUserAgent)), nil)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if body := testutil.RequireResult(io.ReadAll(response.Body))(t); response.StatusCode != http.StatusBadRequest || !json.Valid(body) {
		t.Errorf("the response has status %d and the body %q, expected 400 and one document", response.StatusCode, body)
	}
}

func TestWatchLengthBoundCoversSmallestEvents(t *testing.T) {
	t.Parallel()
	keyValue := &mvccpb.KeyValue{Key: []byte{1}, CreateRevision: 127, ModRevision: 127, Version: 127}
	for _, event := range []*mvccpb.Event{{Kv: keyValue}, {Kv: keyValue, PrevKv: keyValue}, {Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte{1}, ModRevision: 127}, PrevKv: keyValue}} {
		response := &etcdserverpb.WatchResponse{Events: slices.Repeat([]*mvccpb.Event{event}, 10_000)}
		var output bytes.Buffer
		converter := transcoder{part: testutil.RequireResult(proto.Marshal(response))(t), output: &output, responseEndOffset: proto.Size(response)}
		maxBytes := converter.getMaxRemainingWatchBytes()
		if converter.convertMessage(response.ProtoReflect().Descriptor(), proto.Size(response)); output.Len() > maxBytes {
			t.Errorf("the events %v have %d bytes of JSON, expected at most %d", event, output.Len(), maxBytes)
		}
	}
}
