package transfer

import "marrowbasin.example/quorumcast/internal/protocol/exp"

var (
	xSP = exp.Get("SP", 0) > 0
	xDbg = exp.Get("DBG", 0) > 0
	xDB = exp.Get("DB", 0) > 0
	xMP = exp.Get("MP", 0) > 0
	xEV = exp.Get("EV", 0) > 0
	xFP = exp.Get("FP", 0) > 0
	xHC    = int(exp.Get("HC", 0))
	xUW    = exp.Get("UW", 0)
	xDS    = exp.Get("DS", 0) > 0
	xGR    = exp.Get("GR", 0) > 0
	xPause = int(exp.Get("PAUSE", 1))
	xNF    = exp.Get("NF", 0) > 0
	xCS    = exp.Get("CS", 0) > 0
	xPS    = exp.Get("PS", 0) > 0
)
