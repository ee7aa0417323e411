// Package exp holds the switches of an experiment.
package exp

import (
	"os"
	"strconv"
)

// Get returns the environment variable name, or fallback.
func Get(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return value
	}
	return fallback
}
