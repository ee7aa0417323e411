package report

import (
	_ "embed" // for the page template
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

// The plot area of a chart, in the units of the page's SVG elements.
const (
	plotWidth  = 360
	plotHeight = 150
	// firstDecade is the exponent of the left end of the time axis: 10 ms.
	firstDecade = 1
)

type chart struct {
	Name   string
	Missed int
	Curves []curve
}

// curve is the share of one class's pairs that was delivered, over the time since they fell due.
type curve struct {
	Class, Label, Points string
	LastX                float64
}

type tick struct {
	X     float64
	Label string
}

// WriteHTML writes a self-contained page that plots coverage over time for each group.
func (r *Report) WriteHTML(output io.Writer) error {
	lastDecade := firstDecade + 3.0
	for index := range r.Groups {
		g := &r.Groups[index]
		lastDecade = max(lastDecade, math.Ceil(math.Log10(max(g.Small.Max, g.Large.Max, g.CatchUp.Max, 1))))
	}
	getX := func(milliseconds float64) float64 {
		return roundToThousandths(plotWidth * max(math.Log10(milliseconds)-firstDecade, 0) / (lastDecade - firstDecade))
	}
	var ticks []tick
	for decade := firstDecade; decade <= int(lastDecade); decade++ {
		ticks = append(ticks, tick{getX(math.Pow10(decade)), fmt.Sprintf("%g s", math.Pow10(decade-3))})
	}
	var charts []chart
	for index := range r.Groups {
		g := &r.Groups[index]
		next := chart{Name: g.Name, Missed: g.Missed}
		next.addCurve("small", g.Small, getX)
		next.addCurve("large", g.Large, getX)
		next.addCurve("catch-up", g.CatchUp, getX)
		charts = append(charts, next)
	}
	return pageTemplate.Execute(output, map[string]any{
		"Title": r.describeRun(), "Verdict": r.DescribeVerdict(), "Passed": r.Passed,
		"Remarks": r.listRemarks(), "Tables": r.buildTables(), "Charts": charts, "Ticks": ticks,
	})
}

func (c *chart) addCurve(class string, latencies Latencies, getX func(milliseconds float64) float64) {
	if latencies.Count == 0 {
		return
	}
	var points strings.Builder
	for step, milliseconds := range latencies.quantiles {
		fmt.Fprintf(&points, "%.1f,%.1f ", getX(milliseconds), plotHeight*(1-float64(step)/quantileCount))
	}
	label := fmt.Sprintf("%s: last at %.2f s", class, latencies.Max/1000)
	c.Curves = append(c.Curves, curve{class, label, points.String(), getX(latencies.Max)})
}
