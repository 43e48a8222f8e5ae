package archive

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

const day = 24 * time.Hour

var testTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func TestTimelineEqualsSearchOfAllSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var line timeline
		var samples []barrierSample
		for range 30 {
			sample := barrierSample{random.Uint64N(40), time.Duration(1 + random.IntN(100)), time.Duration(1 + random.IntN(100))}
			line.addSample(sample)
			samples = append(samples, sample)
		}
		archivedIndex := random.Uint64N(20)
		line.discardSamples(archivedIndex)
		for index := archivedIndex + 1; index < 42; index++ {
			var expectedMin, expectedMax time.Duration
			for _, sample := range samples {
				if sample.index < index {
					expectedMin = max(expectedMin, sample.startTime)
				} else if expectedMax == 0 || sample.endTime < expectedMax {
					expectedMax = sample.endTime
				}
			}
			minTime, _ := line.findCompleteTime(index - 1)
			maxTime, _ := line.findCommitTime(index)
			if minTime != expectedMin || maxTime != expectedMax {
				t.Fatalf("index %d has the bounds %d and %d, expected %d and %d of %v", index, minTime, maxTime, expectedMin, expectedMax, samples)
			}
		}
	}
}

func TestLabelClockFollowsOnlyLastingMajority(t *testing.T) {
	// Each phase has the errors of the archiver's clock and of the replicas', in hours.
	type phase struct {
		duration      time.Duration
		localError    int
		replicaErrors []int
		expectedError int
	}
	for name, phases := range map[string][]phase{
		"lasting jump of the archiver":       {{time.Second, 0, []int{0}, 0}, {time.Hour, 48, []int{0}, 0}, {time.Hour, -1, []int{0}, 0}},
		"lasting jump of the only replica":   {{time.Second, 0, []int{0}, 0}, {time.Hour, 0, []int{5}, 0}},
		"short jump of all":                  {{time.Second, 0, []int{0}, 0}, {20 * time.Second, 48, []int{48}, 0}, {time.Hour, 0, []int{0}, 0}},
		"short jump without replicas' times": {{time.Second, 0, nil, 0}, {20 * time.Second, 48, nil, 0}},
		"start ahead of one replica":         {{time.Hour, 48, []int{0}, 0}},
		"start behind one replica":           {{time.Hour, -1, []int{0}, 0}},
		"start beside a wrong replica":       {{time.Hour, 0, []int{3}, 0}},
		"start against a majority":           {{time.Hour, 0, []int{2, 2, 0, 2}, 2}},
		"replicas that all differ":           {{time.Hour, 0, []int{1, -2, 3}, 0}},
		"correction of all":                  {{time.Second, 7, []int{7}, 7}, {time.Minute, 0, []int{0}, 0}},
	} {
		labels := newLabelClock(nil, testTime, slog.New(slog.DiscardHandler))
		getOffset := func(hours int) time.Duration {
			return time.Duration(testTime.UnixNano()) + time.Duration(hours)*time.Hour
		}
		now := time.Minute
		for index, phase := range phases {
			var offset time.Duration
			for endTime := now + phase.duration; now < endTime; now += time.Second {
				for replica, hours := range phase.replicaErrors {
					labels.recordReplicaTime(strconv.Itoa(replica), (now + getOffset(hours)).Microseconds(), barrierSample{0, now, now})
				}
				offset = labels.updateOffset(getOffset(phase.localError), now)
			}
			if offset != getOffset(phase.expectedError) {
				t.Errorf("%s: the error after phase %d is %v, expected %d h", name, index, offset-getOffset(0), phase.expectedError)
			}
		}
	}
}

// makeBases returns a base for each time after testTime.
func makeBases(offsets ...time.Duration) (bases []Base) {
	for index, offset := range offsets {
		bases = append(bases, Base{Index: uint64(index + 1), Revision: int64(index + 1), Time: testTime.Add(offset)})
	}
	return bases
}

func TestRetentionTakesNoAgeFromWrongClock(t *testing.T) {
	for name, test := range map[string]struct {
		first, later         []time.Duration
		elapsed              time.Duration
		expectedExpiredCount int
	}{
		"old bases":                     {first: []time.Duration{-3 * day, -2 * day, -time.Hour}, expectedExpiredCount: 1},
		"age in boot time":              {first: []time.Duration{-3 * day, -2 * day, -time.Hour}, elapsed: 23 * time.Hour, expectedExpiredCount: 2},
		"base of a clock behind":        {first: []time.Duration{-2 * time.Hour, -9 * day, -time.Hour}},
		"new base of a clock behind":    {first: []time.Duration{-2 * time.Hour}, later: []time.Duration{-9 * day}},
		"new base of a clock ahead":     {first: []time.Duration{-2 * time.Hour, -time.Hour}, later: []time.Duration{9 * day}},
		"old base of a clock ahead":     {first: []time.Duration{900 * day, -2 * day, -time.Hour}, expectedExpiredCount: 1},
		"last base of a clock ahead":    {first: []time.Duration{-time.Hour, 900 * day}, elapsed: day, expectedExpiredCount: 1},
		"only base after a long outage": {first: []time.Duration{-9 * day}, elapsed: 9 * day},
	} {
		ages := baseAges{confirmedTime: testTime}
		ages.splitExpired(makeBases(test.first...), day, time.Minute)
		expired, _ := ages.splitExpired(makeBases(slices.Concat(test.first, test.later)...), day, time.Minute+test.elapsed)
		if len(expired) != test.expectedExpiredCount {
			t.Errorf("%s: %d bases have expired, expected %d", name, len(expired), test.expectedExpiredCount)
		}
	}
}

func TestBaseFromFutureIsDue(t *testing.T) {
	labels := newLabelClock(func() time.Time { return testTime }, time.Time{}, slog.New(slog.DiscardHandler))
	writer := baseWriter{Archiver: &Archiver{options: ArchiverOptions{BaseInterval: time.Hour}, labelClock: labels}}
	now := time.Duration(testTime.UnixNano()) - labels.getOffset()
	if age := now - writer.estimateCreationTime(makeBases(2 * day)[0], now); age < time.Hour {
		t.Errorf("the age is %v, expected at least the base interval", age)
	}
}

func TestTimeThatBasesPassTwiceIsRefused(t *testing.T) {
	bases := makeBases(0, 3*time.Hour, time.Hour, 4*time.Hour)
	if _, err := selectBase(bases, RestorePoint{Time: testTime.Add(2 * time.Hour)}); err == nil {
		t.Error("a time that the clock has passed twice selects a base, expected a refusal")
	}
	if position, err := selectBase(bases, RestorePoint{Time: testTime.Add(5 * time.Hour)}); position != 3 || err != nil {
		t.Errorf("a later time selects base %d with the error %v, expected 3", position, err)
	}
}

func TestAnyChangeOfArchiveIsGrowth(t *testing.T) {
	for name, test := range map[string]struct {
		interval time.Duration
		change   func(head *Head, index *uint64)
	}{
		"segments without a head": {time.Second, func(_ *Head, index *uint64) { *index++ }},
		"heads with lower times":  {time.Second, func(head *Head, _ *uint64) { head.CurrentTime = head.CurrentTime.Add(-time.Hour) }},
		"heads of a stuck log":    {time.Second, func(head *Head, _ *uint64) { head.ContactTime = head.ContactTime.Add(time.Second) }},
		"slow store": {12 * time.Second, func(head *Head, _ *uint64) {
			head.LastIndex++
			head.WriteInterval = 12 * time.Second
		}},
	} {
		var growth growthHistory
		head, index, now := Head{CurrentTime: testTime}, uint64(1), time.Minute
		for range 20 {
			test.change(&head, &index)
			for endTime := now + test.interval; now < endTime; now += standbyPollInterval {
				growth.recordRead(head, index, now)
				if growth.isQuiet(now) {
					t.Fatalf("%s: the archive is quiet at %v", name, now)
				}
			}
		}
		if !growth.isQuiet(now + 4*test.interval) {
			t.Errorf("%s: the archive is not quiet after 5 intervals without a change", name)
		}
	}
}

func TestStandbyLagIsNoLowerThanAnyClockShows(t *testing.T) {
	status := StandbyStatus{ClusterID: 1, CompleteTime: testTime, completeBootTime: time.Hour}
	for wallAge, expectedLag := range map[time.Duration]float64{time.Minute: 60, time.Second: 30, -time.Minute: math.Inf(1)} {
		if lag := status.computeLagSeconds(testTime.Add(wallAge), time.Hour+30*time.Second); lag != expectedLag {
			t.Errorf("the lag is %v at a wall age of %v, expected %v", lag, wallAge, expectedLag)
		}
	}
}
