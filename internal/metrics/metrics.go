// Package metrics writes the Prometheus text format, version 0.0.4.
package metrics

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// Page builds one response. The values are a snapshot of a status, so a registry of metrics would only copy them.
type Page struct {
	text       bytes.Buffer
	familyName string
}

// StartFamily begins a counter if name ends in "_total", and otherwise a gauge.
func (p *Page) StartFamily(name, help string) {
	metricType := "gauge"
	if strings.HasSuffix(name, "_total") {
		metricType = "counter"
	}
	p.familyName = "quorumcast_" + name
	fmt.Fprintf(&p.text, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n", p.familyName, help, metricType)
}

var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// AddSample takes labels as alternating names and values.
func (p *Page) AddSample(value float64, labels ...string) {
	var pairs []string
	for label := range slices.Chunk(labels, 2) {
		pairs = append(pairs, label[0]+`="`+labelEscaper.Replace(label[1])+`"`)
	}
	series := p.familyName
	if len(pairs) > 0 {
		series += "{" + strings.Join(pairs, ",") + "}"
	}
	fmt.Fprintln(&p.text, series, strconv.FormatFloat(value, 'f', -1, 64))
}

// AddMetric adds a family with one sample.
func (p *Page) AddMetric(name, help string, value float64) {
	p.StartFamily(name, help)
	p.AddSample(value)
}

// WriteResponse sends the page.
func (p *Page) WriteResponse(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	_, _ = p.text.WriteTo(writer) // The client may have gone.
}
