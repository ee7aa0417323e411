package transfer

import (
	"os"
	"strconv"
	"time"
)

func k(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return value
}

func kd(name string, value float64) time.Duration {
	return time.Duration(k(name, value) * float64(time.Second))
}
