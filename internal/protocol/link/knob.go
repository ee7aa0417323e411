package link

import ("os";"strconv")

func knob(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil { return v }
	return d
}

var (
kAll=knob("ALL",0)
kSlow=knob("SLOWW",1)
kHole=knob("HOLE",4)
 kTol = knob("TOL",0)
 kRepeat = knob("REPEAT",1)
 kAck = knob("ACK",0)
)
