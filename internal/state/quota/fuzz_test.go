package quota

import (
	"bytes"
	"testing"
)

func FuzzDecodeTable(f *testing.F) {
	f.Add([]byte(`[{"prefix":"YS8=","limitBytes":100,"usedBytes":70,"cursor":"YS9i","countedBytes":3,"needsRecount":true}]`))
	f.Add([]byte(`[null]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		table, err := DecodeTable(data)
		if err != nil {
			return
		}
		table.RecordGrowth([]byte("a/a"), 1)
		if decoded, err := DecodeTable(table.Encode()); err != nil || !bytes.Equal(decoded.Encode(), table.Encode()) {
			t.Fatalf("%s decodes to %s and %v", table.Encode(), decoded.Encode(), err)
		}
	})
}
