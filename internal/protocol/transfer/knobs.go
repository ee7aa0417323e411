package transfer

import (
	"os"
	"strconv"
)

func knob(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return value
}

var (
	kP = knob("P", 1)
	kT = knob("T", 0.3)
	kTD = knob("TD", 3)
	kTR = knob("TR", 1)
	kQ = knob("Q", 1)
	kD = knob("D", 0)
	kH = knob("H", 1)
	kG = knob("G", 1.6)
	kE = knob("E", 0)
	kA = knob("A", 0)
	kB = knob("B", 0)
	kC = knob("C", 0)
	kF = knob("F", 1)
	kS = knob("S", 21)
	kU = knob("U", 2)
	kV = knob("V", 0)
	kW = knob("W", 0)
	kX = knob("X", 0)
	kY = knob("Y", 0)
	kSP = knob("SP", 0.3)
	kRF = knob("RF", 1.5)
	kR = knob("R", 0)
	kI = knob("I", 0)
	kM = knob("MM", 0)
	kN = knob("N", 0)
	kZ = knob("Z", 0)
)
