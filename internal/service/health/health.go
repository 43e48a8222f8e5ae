package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	quotaWarningRatio = 0.8
	// A certificate is near its expiry within maxExpiryWarning, and within the last fifth of its
	// lifetime. Automatic renewal, usually after two thirds, thus never causes a warning.
	maxExpiryWarning     = 30 * 24 * time.Hour
	expiryWarningDivisor = 5
)

// State is the summary of a Verdict.
type State string

const (
	// Healthy means that nothing needs an operator.
	Healthy State = "healthy"
	// Degraded means that the cluster serves every request, but has a problem.
	Degraded State = "degraded"
	// Unavailable means that no majority of the voters accepts writes.
	Unavailable State = "unavailable"
)

// Certificate is the validity of one TLS file of a replica.
type Certificate struct {
	Flag         string    `json:"flag"`
	NotAfter     time.Time `json:"not_after"`
	IsNearExpiry bool      `json:"near_expiry"`
	IsExpired    bool      `json:"expired"`
	// ReloadError says why the replica still uses this certificate instead of the file's.
	ReloadError string `json:"reload_error,omitempty"`
}

// DescribeCertificate takes the wall time of the replica that uses the certificate.
func DescribeCertificate(flag string, notBefore, notAfter, now time.Time) Certificate {
	remaining := notAfter.Sub(now)
	return Certificate{
		Flag: flag, NotAfter: notAfter.UTC(),
		IsNearExpiry: remaining < min(maxExpiryWarning, notAfter.Sub(notBefore)/expiryWarningDivisor), IsExpired: remaining < 0,
	}
}

// Report is what a replica says about itself.
type Report struct {
	Placement
	History
	SpareReport
	// Problem is the reason why the replica serves no consistent request, or "".
	Problem      string        `json:"problem"`
	DataBytes    int64         `json:"dataBytes"`
	QuotaBytes   int64         `json:"quotaBytes"`
	Certificates []Certificate `json:"certificates"`
}

// Member is one member as the observer sees it.
type Member struct {
	Report
	Name      string `json:"name"`
	IsLearner bool   `json:"isLearner"`
	// Report is the zero value unless IsReachable.
	IsReachable bool `json:"isReachable"`
	// IsStarting means that a member that is not reachable is known to be loading its data.
	IsStarting bool `json:"isStarting,omitempty"`
	// ConnectionError is the failure of a new peer connection, although an established one works.
	ConnectionError string `json:"connectionError,omitempty"`
}

// Problem is one finding and its remedy.
type Problem struct {
	Description string `json:"description"`
	Action      string `json:"action"`
}

// Verdict is the health of a cluster.
type Verdict struct {
	State   State  `json:"state"`
	Summary string `json:"summary"`
	// FailureTolerance is the number of further voters that may fail or reboot. It is 0 without a quorum too.
	FailureTolerance int `json:"failure_tolerance"`
	// CriticalZoneCount is the number of zones whose loss would lose the quorum.
	CriticalZoneCount int `json:"critical_zones,omitempty"`
	// SpareCount is the number of spares that serve.
	SpareCount int `json:"spares,omitempty"`
	// QuotaRatio is the highest share of --quota that a member uses.
	QuotaRatio float64 `json:"quota_ratio"`
	// Problems starts with the most urgent one, whose Action is the operator's next.
	Problems []Problem `json:"problems"`
	// Warnings do not affect State: the cluster works around a slow member, and a topology may be intended.
	Warnings []Problem `json:"warnings,omitempty"`
}

// NewWaitingVerdict returns the verdict of a replica that has no cluster yet.
func NewWaitingVerdict(reason string) Verdict {
	action := "for a new cluster, start every member with the same --cluster; to join an existing one, run `quorate member add` or `replace`"
	return Verdict{State: Unavailable, Summary: "this replica has not joined a cluster", Problems: []Problem{{reason, action}}}
}

// EvaluateMembers returns the verdict on a cluster with these members.
func EvaluateMembers(members []Member) Verdict {
	var verdict Verdict
	var voterCount, reachableCount, servingCount, writableCount, affectedCount int
	var findings []finding
	for _, member := range members {
		if found := inspectMember(member); len(found) > 0 {
			findings, affectedCount = append(findings, found...), affectedCount+1
		}
		verdict.QuotaRatio = max(verdict.QuotaRatio, member.getQuotaRatio())
		if member.IsLearner {
			continue
		}
		if member.IsReachable {
			reachableCount++
		}
		if voterCount++; member.isServing() {
			if servingCount++; member.getQuotaRatio() <= 1 {
				writableCount++
			}
		}
	}
	quorumSize := voterCount/2 + 1
	verdict.FailureTolerance, verdict.Problems = max(servingCount-quorumSize, 0), mergeFindings(findings)
	zoneWarnings := listCriticalZones(members, servingCount, quorumSize)
	verdict.Warnings, verdict.CriticalZoneCount = slices.Concat(listRestoreDelay(members), listSlowMembers(members), zoneWarnings), len(zoneWarnings)
	spareCount, spareWarnings := inspectSpares(members)
	verdict.SpareCount = spareCount
	verdict.Warnings = append(spareWarnings, verdict.Warnings...)
	switch {
	case reachableCount < quorumSize:
		verdict.State, verdict.Summary = Unavailable, fmt.Sprintf("only %d of %d voters are reachable; a majority needs %d more", reachableCount, voterCount, quorumSize-reachableCount)
		return verdict
	case servingCount < quorumSize:
		verdict.State, verdict.Summary = Unavailable, fmt.Sprintf("only %d of %d voters are healthy", servingCount, voterCount)
		return verdict
	case writableCount < quorumSize:
		verdict.State, verdict.Summary = Unavailable, "puts and lease grants are refused"
	case affectedCount > 0:
		verdict.State, verdict.Summary = Degraded, fmt.Sprintf("%d of %d members have a problem", affectedCount, len(members))
	default:
		verdict.State, verdict.Summary = Healthy, fmt.Sprintf("%d of %d voters serve", servingCount, voterCount)
	}
	verdict.Summary += fmt.Sprintf("; tolerates %s; %.0f%% of the quota is used", describeTolerance(verdict.FailureTolerance), 100*verdict.QuotaRatio)
	verdict.Summary += describeSpareCount(spareCount)
	return verdict
}

func (m Member) isServing() bool { return m.IsReachable && m.Problem == "" }

func (r Report) getQuotaRatio() float64 { return float64(r.DataBytes) / float64(max(r.QuotaBytes, 1)) }

func describeTolerance(failureCount int) string {
	switch failureCount {
	case 0:
		return "no further failure"
	case 1:
		return "1 more failure"
	}
	return fmt.Sprintf("%d more failures", failureCount)
}

// findingKind orders findings, the most urgent first.
type findingKind int

const (
	findingRolledBack findingKind = iota
	findingUnreachable
	findingNotServing
	findingOverQuota
	findingExpired
	findingRefusesConnections
	findingInvalidTLSFiles
	findingNearQuota
	findingNearExpiry
)

// finding is a Problem of one member, whose Description lacks the member's name.
type finding struct {
	Problem
	kind findingKind
	name string
}

// ListProblems returns the descriptions of the member's own problems.
func (m Member) ListProblems() (descriptions []string) {
	for _, found := range inspectMember(m) {
		descriptions = append(descriptions, found.Description)
	}
	return descriptions
}

func inspectMember(member Member) (findings []finding) {
	const quotaAction = "find the largest prefixes with `quorate du` and delete keys, or raise --quota"
	const renewalAction = "replace the file before any replica restarts; `quorate tls` renews certificates, and replicas reload them"
	addFinding := func(kind findingKind, description, action string) {
		findings = append(findings, finding{Problem{description, action}, kind, member.Name})
	}
	switch {
	case member.IsStarting:
		addFinding(findingUnreachable, "starting", "wait until it has loaded its data")
	case !member.IsReachable:
		addFinding(findingUnreachable, "unreachable", "start the replica or repair its network; if its machine is lost and a quorum serves, run `quorate member replace`")
	case member.Problem != "":
		addFinding(findingNotServing, member.Problem, "start and connect every member; if the replica still waits, see Recover in docs/operations.md")
	case member.ConnectionError != "":
		addFinding(findingRefusesConnections, "a new peer connection fails: "+member.ConnectionError, "check the peer certificates and addresses before any replica restarts")
	}
	if member.MissingRevision != 0 {
		addFinding(findingRolledBack, "a client has seen a revision that the cluster lacked, so its data was rolled back", RollbackAction)
	}
	if ratio := member.getQuotaRatio(); ratio > 1 {
		addFinding(findingOverQuota, "over the quota", quotaAction)
	} else if ratio > quotaWarningRatio {
		addFinding(findingNearQuota, fmt.Sprintf("above %.0f%% of the quota", 100*quotaWarningRatio), quotaAction)
	}
	for _, certificate := range member.Certificates {
		if certificate.ReloadError != "" {
			addFinding(findingInvalidTLSFiles, "still uses its previous TLS files: "+certificate.ReloadError, "install the certificate together with its key, before the replica restarts")
		}
		expiry := certificate.NotAfter.Format("2006-01-02 15:04 MST")
		if certificate.IsExpired {
			addFinding(findingExpired, certificate.Flag+" expired at "+expiry, renewalAction)
		} else if certificate.IsNearExpiry {
			addFinding(findingNearExpiry, certificate.Flag+" expires at "+expiry, renewalAction)
		}
	}
	return findings
}

// mergeFindings reports a problem that several members have once.
func mergeFindings(findings []finding) []Problem {
	slices.SortStableFunc(findings, func(left, right finding) int { return cmp.Compare(left.kind, right.kind) })
	problems, namesByProblem := []Problem{}, map[Problem][]string{}
	for _, found := range findings {
		if namesByProblem[found.Problem] == nil {
			problems = append(problems, found.Problem)
		}
		namesByProblem[found.Problem] = append(namesByProblem[found.Problem], found.name)
	}
	for index, problem := range problems {
		problems[index].Description = strings.Join(namesByProblem[problem], ", ") + ": " + problem.Description
	}
	return problems
}
