package feed

import (
	"bytes"
	"testing"

	"quorate/internal/kv"
	"quorate/internal/service/watch"
	"quorate/internal/wire"
)

// appendPuts adds a block with one put of each key, each at the next revision, and returns the encoded events.
func appendPuts(c *Client, keys ...string) (events [][]byte) {
	var update wire.FeedResponse
	revision := c.log.revision
	for _, key := range keys {
		revision++
		event := kv.Event{KeyValue: kv.KeyValue{Key: []byte(key), CreateRevision: 1, ModRevision: revision, Version: 2}}
		events = append(events, wire.AppendEvent(nil, &event, false))
	}
	update.Events = bytes.Join(events, nil)
	c.log.appendBlock(revision, &update)
	return events
}

// openWaiterLog returns a reader whose log covers key from revision 10, and which knows it as unchanged from 5.
func openWaiterLog(key string) *logReader {
	c := New(nil, Options{})
	c.log.revision = 9
	c.ranges[watch.Selector{Key: key}] = &watchedRange{firstRevision: 10, unchangedRevision: 5}
	return &logReader{client: c}
}

func TestKeyIsUnchangedUntilItsEventOrGap(t *testing.T) {
	for name, appendChange := range map[string]func(*Client){
		"event": func(c *Client) { appendPuts(c, "lock/a", "lock/b") },
		"gap":   func(c *Client) { c.log.appendBlock(13, &wire.FeedResponse{Gaps: []wire.FeedGap{wire.AllKeysGap}}) },
	} {
		reader := openWaiterLog("lock/a")
		appendPuts(reader.client, "lock/b", "lock/ab")
		appendChange(reader.client)
		for toRevision, expected := range map[int64]int64{9: 5, 11: 5, 12: 0, 13: 0} {
			if actual := reader.FindUnchangedRevision("lock/a", toRevision); actual != expected {
				t.Errorf("%s: the result through revision %d is %d, expected %d", name, toRevision, actual, expected)
			}
		}
		reader.client.log.evictBlocks(0)
		if actual := reader.FindUnchangedRevision("lock/a", 11); actual != 0 {
			t.Errorf("%s: the result for evicted blocks is %d, expected 0", name, actual)
		}
	}
}

func TestPageOfUnchangedKeyContinuesInLog(t *testing.T) {
	reader := openWaiterLog("lock/a")
	events := appendPuts(reader.client, "lock/b", "lock/a", "lock/c")
	page := readBulkPage(reader, watch.Selector{Key: "lock/a"}, 6, 12)
	if !bytes.Equal(page.Events, events[1]) || page.Next.Revision != 13 {
		t.Errorf("the page has %q until %+v, expected %q until revision 13", page.Events, page.Next, events[1])
	}
}

func TestPageOmitsAnotherKeyWithEqualHash(t *testing.T) {
	keysByHash := map[uint32]string{}
	var key, collidingKey string
	for index := 0; collidingKey == ""; index++ {
		key = formatKey(index)
		collidingKey = keysByHash[hashKey([]byte(key))]
		keysByHash[hashKey([]byte(key))] = key
	}
	reader := openWaiterLog(key)
	mixedEvents := appendPuts(reader.client, collidingKey, key, "other")
	appendPuts(reader.client, collidingKey)
	page := readBulkPage(reader, watch.Selector{Key: key}, 10, 13)
	if !bytes.Equal(page.Events, mixedEvents[1]) {
		t.Errorf("the page has %q, expected %q", page.Events, mixedEvents[1])
	}
}
