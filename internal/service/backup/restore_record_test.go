package backup

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestRestoreRecordOutlastsBlockedMount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		record := collectRestoreRecord([]string{"blocked", "local"}, func(path string) int64 {
			if path == "blocked" {
				<-t.Context().Done()
			}
			return 7
		})
		if record.revision != 7 || !slices.Equal(record.paths, []string{"local"}) {
			t.Errorf("the record is %+v, expected revision 7 and only the local path", record)
		}
	})
}
