package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestEvaluateMembers(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	buildCertificates := func(age, remaining time.Duration) []Certificate {
		return []Certificate{DescribeCertificate("--cert-file", now.Add(-age), now.Add(remaining), now)}
	}
	const day = 24 * time.Hour
	membersByName := map[string]Member{
		"ok":          {IsReachable: true, Report: Report{DataBytes: 80, QuotaBytes: 100, Certificates: buildCertificates(700*day, 31*day)}},
		"renewed":     {IsReachable: true, Report: Report{Certificates: buildCertificates(2*day, day)}},
		"expiring":    {IsReachable: true, Report: Report{Certificates: buildCertificates(700*day, 29*day)}},
		"expired":     {IsReachable: true, Report: Report{Certificates: buildCertificates(day, -time.Minute)}},
		"nearQuota":   {IsReachable: true, Report: Report{DataBytes: 100, QuotaBytes: 100}},
		"overQuota":   {IsReachable: true, Report: Report{DataBytes: 101, QuotaBytes: 100}},
		"unverified":  {IsReachable: true, Report: Report{Problem: "catching up"}},
		"refusing":    {IsReachable: true, ConnectionError: "bad certificate"},
		"learner":     {IsReachable: true, IsLearner: true},
		"downLearner": {IsLearner: true},
		"down":        {},
	}
	for _, testCase := range []struct {
		names             string
		expectedState     State
		expectedTolerance int
		expectedProblems  string
	}{
		{"ok", Healthy, 0, ""},
		{"ok ok ok ok renewed", Healthy, 2, ""},
		{"ok ok ok ok learner", Healthy, 1, ""},
		{"ok ok ok down down", Degraded, 0, "down, down: unreachable"},
		{"ok ok ok downLearner", Degraded, 1, "downLearner: unreachable"},
		{"ok ok refusing", Degraded, 1, "refusing: a new peer connection fails: bad certificate"},
		{"ok learner unverified down", Unavailable, 0, "down: unreachable|unverified: catching up"},
		{"nearQuota overQuota overQuota", Unavailable, 1, "overQuota, overQuota: over the quota|nearQuota: above 80% of the quota"},
		{"expiring expired ok", Degraded, 1, "expired: --cert-file expired at 2029-12-31 23:59 UTC|expiring: --cert-file expires at 2030-01-30 00:00 UTC"},
	} {
		var members []Member
		for name := range strings.FieldsSeq(testCase.names) {
			member := membersByName[name]
			member.Name = name
			members = append(members, member)
		}
		verdict := EvaluateMembers(members)
		var descriptions []string
		for _, problem := range verdict.Problems {
			descriptions = append(descriptions, problem.Description)
		}
		if verdict.State != testCase.expectedState || verdict.FailureTolerance != testCase.expectedTolerance || strings.Join(descriptions, "|") != testCase.expectedProblems {
			t.Errorf("verdict is %+v, expected %+v", verdict, testCase)
		}
	}
}

func TestWarnings(t *testing.T) {
	// A letter is a member's zone. A capital one is slow, "-" is unreachable and "." has no zone.
	for zones, expectedPrefixes := range map[string][]string{
		".....": nil,
		"aabbc": nil,
		"a---b": nil,
		"aaBbc": {"n3: slow, with a delay of 52 ms"},
		"aaabb": {`losing zone "a" would lose the quorum: it has 3 of the 5`},
		"aabb-": {`losing zone "a"`, `losing zone "b"`},
	} {
		var members []Member
		for index, letter := range strings.Split(zones, "") {
			placement := Placement{Zone: strings.Trim(strings.ToLower(letter), ".-"), IsSlow: letter != strings.ToLower(letter), QuorumDelaySeconds: 0.052}
			members = append(members, Member{Name: fmt.Sprint("n", index+1), IsReachable: letter != "-", Report: Report{Placement: placement}})
		}
		verdict := EvaluateMembers(members)
		hasPrefix := func(warning Problem, prefix string) bool { return strings.HasPrefix(warning.Description, prefix) }
		if !slices.EqualFunc(verdict.Warnings, expectedPrefixes, hasPrefix) || (verdict.State == Healthy) == strings.Contains(zones, "-") {
			t.Errorf("verdict on %s is %+v, expected the warnings %q", zones, verdict, expectedPrefixes)
		}
	}
}
