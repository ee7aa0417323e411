package link

import "fmt"

// CloseReason says why a link ended. The values are part of the wire format.
type CloseReason uint8

// The reasons for which a link closes.
const (
	ReasonTimeout   CloseReason = iota + 1 // the remote peer stopped acknowledging
	ReasonReset                            // the remote peer no longer knows the session
	ReasonReplaced                         // another link to the same identity took over
	ReasonShutdown                         // the peer is stopping
	ReasonMalformed                        // a message could not be decoded
	ReasonBanned                           // the peer sent proof of misbehavior
	ReasonRevoked                          // the certificate is no longer valid
	ReasonFull                             // there is no free neighbor slot
	ReasonFinished                         // the visit has served its purpose
	ReasonEvicted                          // the overlay chose another neighbor
	ReasonOverload                         // the link held too much memory
	ReasonChain                            // the chain head is unproven or on another branch
	ReasonCloned                           // another device with the same key has dialed

	reasonRemoteFlag CloseReason = 0x80
)

var reasonNames = [...]string{
	"unspecified", "timeout", "reset", "replaced", "shutdown", "malformed message", "banned", "revoked",
	"full", "finished", "evicted", "overload", "chain", "cloned identity",
}

// IsRemote reports whether the remote peer closed the link. Its stated reason is only a claim.
func (r CloseReason) IsRemote() bool { return r&reasonRemoteFlag != 0 }

// Cause returns one of the Reason constants, whichever side closed the link.
func (r CloseReason) Cause() CloseReason { return r &^ reasonRemoteFlag }

func (r CloseReason) String() string {
	name := fmt.Sprintf("reason %d", uint8(r.Cause()))
	if int(r.Cause()) < len(reasonNames) {
		name = reasonNames[r.Cause()]
	}
	if r.IsRemote() {
		return "closed by remote: " + name
	}
	return name
}
