package audit

import (
	"strconv"
	"strings"
)

// checkTenures checks the locks that are transferred.
func checkTenures(history *History, _ keyChanges, report reportFunc) {
	lastTenures := map[string]Tenure{}
	for _, tenure := range history.Tenures {
		if previous := lastTenures[tenure.Prefix]; tenure.Number <= previous.Number {
			report("the number of %+v does not exceed that of %+v", tenure, previous)
		}
		lastTenures[tenure.Prefix] = tenure
	}
	for prefix := range lastTenures {
		var lastSequence int64
		for _, change := range history.Changes {
			if change.IsDelete || !strings.HasPrefix(change.Key, prefix) {
				continue
			}
			switch sequence, _ := strconv.ParseInt(change.Value, 10, 64); {
			case change.Value == staleValue:
				report("%+v has passed the fence after its holder's transfer", change)
			case sequence < lastSequence:
				report("%+v follows a write of the later holder %d", change, lastSequence)
			default:
				lastSequence = sequence
			}
		}
	}
}
