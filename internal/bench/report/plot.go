package report

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// The layout of the plot, in pixels.
const (
	plotMargin   = 70
	plotWidth    = 1100
	panelHeight  = 130
	panelSpacing = 170
)

// plotPanel has one value for each second.
type plotPanel struct {
	title  string
	values []float64
}

func (r *Result) buildPanels() []plotPanel {
	var requests, badPercentages, reads, writes, losses []float64
	for _, second := range r.Endurance.Seconds {
		badPercentages = append(badPercentages, 100*float64(second.Failed+second.Slow)/float64(max(second.Requests, 1)))
	}
	for _, interval := range r.Timeline {
		requests = append(requests, float64(interval.Counters[Requests.String()]))
		reads = append(reads, interval.P99[Read.String()])
		writes = append(writes, interval.P99[Write.String()])
		losses = append(losses, float64(interval.Counters[LeasesLost.String()]+interval.Counters[LocksLost.String()]))
	}
	return []plotPanel{
		{"failed or slow requests (%)", badPercentages},
		{"successful requests per second", requests},
		{"read p99 (ms)", reads},
		{"write p99 (ms)", writes},
		{"lost leases and locks", losses},
	}
}

// FormatPlot returns an SVG image of an endurance result over time. Faults are shaded, and bad seconds are red.
func (r *Result) FormatPlot() string {
	const timeTickCount = 10
	panels := r.buildPanels()
	bottom := plotMargin + len(panels)*panelSpacing - (panelSpacing - panelHeight)
	secondCount := float64(max(len(r.Timeline), 1))
	getX := func(seconds float64) float64 { return plotMargin + plotWidth*seconds/secondCount }
	var svg strings.Builder
	writeText := func(x, y float64, anchor, text string) {
		fmt.Fprintf(&svg, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n",
			x, y, anchor, html.EscapeString(text))
	}
	writeBand := func(startSeconds, endSeconds float64, top, height int, color string) {
		fmt.Fprintf(&svg, `<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="%s"/>`+"\n",
			getX(startSeconds), top, max(getX(endSeconds)-getX(startSeconds), 1), height, color)
	}

	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" %s>`,
		plotWidth+2*plotMargin, bottom+plotMargin, `font-family="sans-serif" font-size="12"`)
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for index, fault := range r.Endurance.Faults {
		writeBand(fault.StartSeconds, fault.EndSeconds, plotMargin/2, bottom-plotMargin/2, "#fde3b0")
		writeText(getX(fault.StartSeconds), float64(16+index%2*14), "start", fault.Name)
	}
	for index, second := range r.Endurance.Seconds {
		if second.isBad() {
			writeBand(float64(index), float64(index+1), plotMargin, panelHeight, "#f08080")
		}
	}
	for index, panel := range panels {
		top := float64(plotMargin + index*panelSpacing)
		maximum := math.Ceil(slices.Max(append([]float64{1}, panel.values...)))
		writeText(plotMargin, top-6, "start", panel.title)
		writeText(plotMargin-6, top+10, "end", fmt.Sprintf("%.0f", maximum))
		writeText(plotMargin-6, top+panelHeight, "end", "0")
		fmt.Fprintf(&svg, `<path d="M%d %.0fv%dh%d" fill="none" stroke="gray"/>`,
			plotMargin, top, panelHeight, plotWidth)
		svg.WriteString(`<polyline fill="none" stroke="#1f4e8c" points="`)
		for second, value := range panel.values {
			fmt.Fprintf(&svg, "%.1f,%.1f ", getX(float64(second)+0.5), top+panelHeight*(1-value/maximum))
		}
		svg.WriteString("\"/>\n")
	}
	for seconds := 0.0; seconds <= secondCount; seconds += math.Ceil(secondCount / timeTickCount) {
		writeText(getX(seconds), float64(bottom+20), "middle", fmt.Sprintf("%.0f s", seconds))
	}
	svg.WriteString("</svg>\n")
	return svg.String()
}
