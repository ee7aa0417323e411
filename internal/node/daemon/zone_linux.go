package daemon

import (
	"net"
	"strconv"
	"time"
)

// zoneTable converts between the zone of an IPv6 address and sin6_scope_id. It is not safe for concurrent use.
type zoneTable struct {
	interfaces []net.Interface
	listedAt   time.Time
}

// listInterfaces renews its result, since an interface that is created again has a new index.
func (t *zoneTable) listInterfaces() []net.Interface {
	if time.Since(t.listedAt) >= interfacePollInterval {
		if interfaces, err := net.Interfaces(); err == nil { // Otherwise the last result stays in use.
			t.interfaces = interfaces
		}
		t.listedAt = time.Now()
	}
	return t.interfaces
}

// findIndex returns 0 if zone is neither the name of an interface nor a number.
func (t *zoneTable) findIndex(zone string) uint32 {
	if zone == "" {
		return 0
	}
	for _, networkInterface := range t.listInterfaces() {
		if networkInterface.Name == zone {
			return uint32(networkInterface.Index)
		}
	}
	if index, err := strconv.ParseUint(zone, 10, 32); err == nil {
		return uint32(index)
	}
	return 0
}

// findName returns the empty zone for index 0, and the number if no interface has that index.
func (t *zoneTable) findName(index uint32) string {
	if index == 0 {
		return ""
	}
	for _, networkInterface := range t.listInterfaces() {
		if uint32(networkInterface.Index) == index {
			return networkInterface.Name
		}
	}
	return strconv.FormatUint(uint64(index), 10)
}
