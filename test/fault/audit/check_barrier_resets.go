package audit

import (
	"fmt"
	"strings"
)

// checkBarrierResets checks the barriers that are reset before each use.
func checkBarrierResets(history *History, _ keyChanges, report reportFunc) {
	// usesByName holds the uses of each barrier by the value of its use key.
	usesByName := map[string]map[string]BarrierUse{}
	for _, use := range history.BarrierUses {
		if usesByName[use.Name] == nil {
			usesByName[use.Name] = map[string]BarrierUse{}
		}
		usesByName[use.Name][fmt.Sprint(use.Sequence)] = use
		if use.FirstEnd != 0 && use.FirstEnd < use.SecondStart {
			report("the first participant of %+v has passed alone", use)
		}
	}
	for name, uses := range usesByName {
		useKey := getUseKey(name)
		var sequence string
		for _, change := range history.Changes {
			suffix, isBarrierKey := strings.CutPrefix(change.Key, name)
			participant, isArrival := strings.CutPrefix(suffix, "/arrived/0/")
			switch {
			case change.IsDelete || !isBarrierKey:
			case change.Key == useKey:
				sequence = change.Value
			case isArrival && participant != "" && !strings.HasPrefix(participant, sequence+"."):
				report("%+v is an arrival of another use than %s", change, sequence)
			case suffix == "/open" && change.ReceiveTime < uses[sequence].SecondStart:
				report("%+v precedes the second participant of %+v", change, uses[sequence])
			}
		}
	}
}
