// Package datadir defines the layout of a peer's data directory and its
// configuration file, quorumcast.toml.
package datadir

import "path/filepath"

// Directory is the path of a peer's data directory.
type Directory string

// DeviceKeyPath is the unencrypted Ed25519 device key, in OpenSSH format.
func (d Directory) DeviceKeyPath() string { return d.join("device.key") }

// CertificatePath is the armored device certificate.
func (d Directory) CertificatePath() string { return d.join("device.cert") }

// ChainPath is the armored chain as of enrollment. The daemon never modifies
// it: later rotations are kept under StorePath.
func (d Directory) ChainPath() string { return d.join("chain") }

// ConfigPath is the configuration file.
func (d Directory) ConfigPath() string { return d.join("quorumcast.toml") }

// RestorationIDPath holds the last Identity.RestorationID that was installed, if there was one.
func (d Directory) RestorationIDPath() string { return d.join("restoration-id") }

// NeverRunPath is an empty file that exists from a first enrollment until the daemon's first start.
func (d Directory) NeverRunPath() string { return d.join("never-run") }

// StorePath is the directory of the order log, protocol state and consumer positions.
func (d Directory) StorePath() string { return d.join("store") }

// ReceiptsPath is the directory in which an operator's peer saves the results of surveys.
func (d Directory) ReceiptsPath() string { return d.join("receipts") }

// SocketPath is the Unix socket of the local API.
func (d Directory) SocketPath() string { return d.join("api.sock") }

func (d Directory) join(name string) string { return filepath.Join(string(d), name) }
