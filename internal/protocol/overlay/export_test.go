package overlay

// The scenario builders, for the tests that run the whole core.
var (
	NewGroup     = newGroup
	NewScenario  = newScenario
	AddStop      = addStop
	AddPartition = addPartition

	WiredLink, CellularLink, LTEMLink = wiredLink, cellularLink, lteMLink
)
