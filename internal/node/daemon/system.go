package daemon

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

// getCertificate returns the certificate in use. A system order may have replaced that of d.identity.
func (d *Daemon) getCertificate() (certificate *record.Certificate) {
	d.Call(func(_ time.Duration, core *peer.Peer) { certificate = core.GetCertificate() })
	return certificate
}

// listWitnessAddresses returns the HOST:PORT of the bootstrap peers in force, and of those that are to replace them.
func (d *Daemon) listWitnessAddresses(core *peer.Peer) (current, next []string) {
	currentList, nextList := core.GetWitnessLists()
	if currentList == nil {
		return d.options.Config.Bootstrap, nextList.ListAddresses()
	}
	return currentList.ListAddresses(), nextList.ListAddresses()
}
