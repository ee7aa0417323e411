package daemon

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
)

// maxSourceCount remote addresses fill one generation of a recentMap. A hub's also holds the stations of a fleet whose
// starts it has queued.
const (
	maxSourceCount    = 4096
	maxHubSourceCount = 1 << 17
)

// minRouteCheckInterval limits the lookups in the routing table that one remote's repeated dials cause.
const minRouteCheckInterval = time.Second

// recentMap keeps at least the maxSourceCount keys that were used last.
type recentMap[V any] struct {
	current, previous map[netip.AddrPort]V
	isHub             bool
}

func (m *recentMap[V]) get(key netip.AddrPort) (value V, found bool) {
	if value, found = m.current[key]; !found {
		if value, found = m.previous[key]; found {
			m.set(key, value)
		}
	}
	return value, found
}

func (m *recentMap[V]) set(key netip.AddrPort, value V) {
	if m.current == nil || len(m.current) >= maxSourceCount && (!m.isHub || len(m.current) >= maxHubSourceCount) {
		m.current, m.previous = map[netip.AddrPort]V{}, m.current
	}
	m.current[key] = value
}

// sourceTable makes a wildcard socket answer from the address that was dialed, since a NAT or a firewall drops any other
// answer. Where that is the kernel's choice anyway, the choice stays with the kernel, so that packets follow a change
// of the default route. So it does for this peer's own dials: no entry can then keep it from opening a new link.
// It is safe for concurrent use.
type sourceTable struct {
	findDefaultSource func(remote netip.AddrPort) netip.Addr

	mutex sync.Mutex
	// arrivals describes each sender's last datagram. A flood can displace these entries, but not those of routes.
	arrivals recentMap[sourceArrival]
	routes   recentMap[sourceRoute]
}

type sourceArrival struct {
	local  netip.Addr
	isDial bool
}

type sourceRoute struct {
	local     netip.Addr
	isDefault bool
	checkedAt time.Time
	// formerDefault was the kernel's choice before local. The remote answers there until it has followed the change.
	formerDefault netip.Addr
}

func (t *sourceTable) setHub(isHub bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.arrivals.isHub, t.routes.isHub = isHub, isHub
}

func (t *sourceTable) recordArrival(incoming datagram, local netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.arrivals.set(incoming.address, sourceArrival{local, overlay.IsDialDatagram(incoming.data)})
}

// selectSource returns the source address for outgoing, or the zero address for the kernel's choice.
func (t *sourceTable) selectSource(now time.Time, outgoing datagram) netip.Addr {
	if overlay.IsDialDatagram(outgoing.data) {
		return netip.Addr{}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remote := outgoing.address
	// No link follows the answer to a start, so that needs no lookup in the routing table, which takes five system calls.
	if session.IsSignal(outgoing.data, byte(starts.KindAnswer)) || session.IsSignal(outgoing.data, byte(starts.KindEscalation)) {
		last, _ := t.arrivals.get(remote)
		return last.local
	}
	route, _ := t.routes.get(remote)
	if last, found := t.arrivals.get(remote); found && (last.local != route.local || last.isDial && now.Sub(route.checkedAt) >= minRouteCheckInterval) {
		isLateReply := !last.isDial && last.local == route.formerDefault
		if route.isDefault && last.local != route.local {
			route.formerDefault = route.local
		}
		route.local, route.isDefault, route.checkedAt = last.local, isLateReply || last.local == t.findDefaultSource(remote), now
		t.routes.set(remote, route)
	}
	if route.isDefault {
		return netip.Addr{}
	}
	return route.local
}

// useDefaultSource follows the kernel's refusal of a source: a broadcast address, or one that the host no longer has.
func (t *sourceTable) useDefaultSource(remote netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.arrivals.set(remote, sourceArrival{})
	t.routes.set(remote, sourceRoute{})
}

// findDefaultSource returns the zero address if remote has no route.
func findDefaultSource(remote netip.AddrPort) netip.Addr {
	source, _ := findSource(netip.Addr{}, remote)
	return source
}

// packetInfo is a control message with a local address: IP_PKTINFO on an IPv4 socket, and otherwise IPV6_PKTINFO.
type packetInfo struct {
	header unix.Cmsghdr
	data   [unix.SizeofInet6Pktinfo]byte
}

func enablePacketInfo(descriptor uintptr, isIPv4Socket bool) error {
	if isIPv4Socket {
		return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

// takeControls returns the local address of a received message, its age at readAt, and the socket's count of drops at its
// arrival. It prepares the message for the next.
func (v *messageVector) takeControls(index int, readAt time.Time) (local netip.Addr, age time.Duration, dropCount uint32) {
	message := &v.headers[index].message
	for rest := unsafe.Slice(message.Control, message.Controllen); len(rest) >= unix.SizeofCmsghdr; {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(rest)
		switch {
		case err != nil:
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO:
			local = netip.AddrFrom4([4]byte(data[4:])) // ipi_spec_dst
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO:
			local = netip.AddrFrom16([16]byte(data)).Unmap()
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			age = computeAge((*unix.Timespec)(unsafe.Pointer(&data[0])), readAt)
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_RXQ_OVFL:
			dropCount = binary.NativeEndian.Uint32(data)
		}
		rest = remainder
	}
	message.SetControllen(int(unsafe.Sizeof(v.controls[index])))
	return local, age, dropCount
}

// computeAge subtracts the seconds modulo 2^32, because a 32-bit timespec overflows in 2038.
func computeAge(arrival *unix.Timespec, readAt time.Time) time.Duration {
	seconds, nanoseconds := arrival.Unix()
	return max(time.Duration(int32(readAt.Unix()-seconds))*time.Second+time.Duration(int64(readAt.Nanosecond())-nanoseconds), 0)
}

// setSource leaves the choice to the kernel if local is the zero address.
func (v *messageVector) setSource(index int, local netip.Addr, isIPv4Socket bool) {
	control, size := &v.controls[index][0], 0
	switch {
	case local.IsValid() && isIPv4Socket:
		control.header.Level, control.header.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.CmsgLen(unix.SizeofInet4Pktinfo)
		*(*[4]byte)(control.data[4:]) = local.As4()
	case local.IsValid():
		control.header.Level, control.header.Type, size = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.CmsgLen(unix.SizeofInet6Pktinfo)
		*(*[16]byte)(control.data[:]) = local.As16()
	}
	control.header.SetLen(size)
	v.headers[index].message.SetControllen(size)
}
