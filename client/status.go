package client

// Status is the state and health of a peer.
type Status struct {
	Generation    uint32 `json:"generation"`
	OrderCount    uint64 `json:"order_count"`
	NeighborCount int    `json:"neighbor_count"`
	// Synchronized is true if the peer has neighbors and holds every order that
	// they are known to hold.
	Synchronized bool `json:"synchronized"`
	// Healthy is true if Problems is empty.
	Healthy bool `json:"healthy"`
	// Problems lists the conditions that need an operator's attention.
	Problems []Problem `json:"problems"`
	// Recovering is true from a start on an empty or restored disk until the
	// first synchronization.
	Recovering bool `json:"recovering"`

	NetworkName   string    `json:"network_name"`
	NetworkID     string    `json:"network_id"`
	ChainHead     string    `json:"chain_head"`
	DeviceName    string    `json:"device_name"`
	DeviceSerial  uint32    `json:"device_serial"`
	DeviceGroups  []string  `json:"device_groups"`
	ListenAddress string    `json:"listen_address"`
	StartedAt     Timestamp `json:"started_at"`
	// Cursor identifies the last entry of the log.
	Cursor string `json:"cursor"`
}

// Problem is a condition that makes a peer unhealthy.
type Problem struct {
	// Code is stable; Message states the cause and the next step.
	Code    string `json:"code"`
	Message string `json:"message"`
}
