package transfer

import ("os";"strconv")

func knob(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil { return v }
	return d
}

var (
kLinks=knob("LINKS",4)
kFirst=knob("FIRST",0)
kLate=knob("LATE",10)
kGrow=knob("GROW",1)
kProof=knob("PROOF",0)
kLargest=knob("LARGEST",0)
kOSpare=knob("OSPARE",10)
	kStop = knob("STOP", 0)
	kOut = knob("OUT", 0)
	kSame = knob("SAME", 0)
	kPush = knob("PUSH", 4)
	kAge = knob("AGE", 0)
	kSpare = knob("SPARE", 10)
	kCopies = knob("COPIES", 2)
	kCut = knob("CUT", 3)
	kChoice = knob("CHOICE", 3)
	kRelayChoice = knob("RCHOICE", 7)
	kMax = knob("MAXP", 10)
	kDist = knob("DIST", 0)
)
