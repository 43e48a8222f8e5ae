package cli

import "testing"

func TestParseByteSize(t *testing.T) {
	for text, expected := range map[string]byteSize{
		"1": 1, "10B": 10, "1.5KiB": 1536, "8GiB": 8 << 30, "8 GiB": 8 << 30,
		"": 0, "0": 0, "-1MiB": 0, "1GB": 0, "MiB": 0, "NaN": 0, "9999999TiB": 0,
	} {
		var actual byteSize
		if err := actual.Set(text); actual != expected || (err != nil) != (expected == 0) {
			t.Errorf("%q gave %d, %v; expected %d", text, actual, err, expected)
		}
	}
}
