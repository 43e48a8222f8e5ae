package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Table compares repeated runs of workloads on several systems. The zero value is ready.
type Table struct {
	rows []*tableRow
}

type tableRow struct {
	workload, system string
	results          []*Result
}

type tableColumn struct {
	title    string
	getValue func(*Result) float64
}

// requestColumns are the figures of a result without LockCosts.
var requestColumns = []tableColumn{
	{"requests/s", func(r *Result) float64 { return r.RequestsPerSecond }},
	{"deliveries/s", func(r *Result) float64 { return r.DeliveriesPerSecond }},
	{"read p99 ms", func(r *Result) float64 { return r.GetLatency(Read).P99 }},
	{"write p99 ms", func(r *Result) float64 { return r.GetLatency(Write).P99 }},
	{"lock p99 ms", func(r *Result) float64 { return r.GetLatency(Lock).P99 }},
	{"watch p99 ms", func(r *Result) float64 { return r.GetLatency(Watch).P99 }},
	{"server µs/request", func(r *Result) float64 { return r.ComputeCost(r.Servers).MicrosecondsPerRequest }},
}

var commonColumns = []tableColumn{
	{"RSS MiB", func(r *Result) float64 { return r.ComputeCost(r.Servers).MaxResidentMiB }},
	{"failed", func(r *Result) float64 {
		return float64(r.GetCount(Errors) + r.GetCount(Refusals) + r.GetCount(Timeouts) + r.GetCount(Dropped))
	}},
	{"violations", func(r *Result) float64 { return float64(r.GetViolationCount()) }},
}

// AddResult adds one run. The rows of a workload stay together.
func (t *Table) AddResult(workload, system string, result *Result) {
	insertionIndex := len(t.rows)
	for index, row := range t.rows {
		if row.workload == workload {
			if row.system == system {
				row.results = append(row.results, result)
				return
			}
			insertionIndex = index + 1
		}
	}
	t.rows = slices.Insert(t.rows, insertionIndex, &tableRow{workload, system, []*Result{result}})
}

// Format returns a Markdown table of medians, each with the range of the runs. It omits columns that are all zero, and shows zero as "-".
func (t *Table) Format() string {
	lines := [][]string{{"workload", "system"}}
	for _, row := range t.rows {
		lines = append(lines, []string{row.workload, row.system})
	}
	addColumn := func(title string, formatCell func(*tableRow) string) {
		cells := []string{title}
		for _, row := range t.rows {
			cells = append(cells, formatCell(row))
		}
		if slices.ContainsFunc(cells[1:], func(cell string) bool { return cell != "-" }) {
			for index, cell := range cells {
				lines[index] = append(lines[index], cell)
			}
		}
	}
	addFigures := func(columns []tableColumn, appliesTo func(*Result) bool) {
		for _, column := range columns {
			addColumn(column.title, func(row *tableRow) string {
				if !appliesTo(row.results[0]) {
					return "-"
				}
				return row.formatMedian(column.getValue)
			})
		}
	}
	addFigures(requestColumns, func(r *Result) bool { return r.Locks == nil })
	addFigures(lockColumns, func(r *Result) bool { return r.Locks != nil })
	addFigures(commonColumns, func(*Result) bool { return true })
	addColumn("objective met", (*tableRow).formatObjective)

	var text strings.Builder
	for index, cells := range lines {
		text.WriteString("| " + strings.Join(cells, " | ") + " |\n")
		if index == 0 {
			text.WriteString(strings.Repeat("|---", len(cells)) + "|\n")
		}
	}
	return text.String()
}

func (r *tableRow) formatMedian(getValue func(*Result) float64) string {
	var values []float64
	for _, result := range r.results {
		values = append(values, getValue(result))
	}
	slices.Sort(values)
	if values[len(values)-1] == 0 {
		return "-"
	}
	median := formatNumber((values[(len(values)-1)/2] + values[len(values)/2]) / 2)
	if lowest, highest := formatNumber(values[0]), formatNumber(values[len(values)-1]); lowest != highest {
		return fmt.Sprintf("%s (%s-%s)", median, lowest, highest)
	}
	return median
}

func (r *tableRow) formatObjective() string {
	if !r.results[0].HasObjective {
		return "-"
	}
	metCount := 0
	for _, result := range r.results {
		if len(result.ObjectiveMisses) == 0 {
			metCount++
		}
	}
	return fmt.Sprintf("%d of %d", metCount, len(r.results))
}

// formatNumber rounds to three significant digits, but not within the integer part.
func formatNumber(value float64) string {
	if value == math.Trunc(value) || value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
