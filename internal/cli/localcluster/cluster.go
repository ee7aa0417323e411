// Package localcluster runs a temporary network of "quorumcast run" processes on
// loopback addresses, for the demo and for tests.
package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/loopback"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxSeedCount of the first peers are every other peer's bootstrap addresses.
	maxSeedCount = 3
	// maxConcurrentStarts bounds the processes that are starting at one time.
	maxConcurrentStarts = 8
)

// defaultLink is a good 4G connection.
var defaultLink = record.LinkClass{UplinkKbit: 20_000, DownlinkKbit: 50_000, MTU: 1280}

// Options describes a cluster.
type Options struct {
	// Executable is the quorumcast program.
	Executable string
	// Directory receives one data directory and one log file for each peer.
	Directory   string
	PeerCount   int
	LossPercent float64
	// Link is every peer's nominal access link. The zero value selects defaultLink.
	Link record.LinkClass
}

// Cluster is a network and its peers. The first peer has an operator certificate.
type Cluster struct {
	Network *credentials.Network
	Peers   []*Peer
}

// Enroll creates a new network and the data directories of its peers.
func Enroll(options Options) (*Cluster, error) {
	cluster := &Cluster{Network: credentials.New(rand.Uint64())}
	address := loopback.SelectAddress(cluster.Network.Chain.NetworkID().String())
	regions := []string{"north", "east", "south", "west"}
	for index := range options.PeerCount {
		name := fmt.Sprintf("station-%d", index+1)
		device := cluster.Network.Enroll(record.Certificate{
			Serial: uint32(index + 1), Name: name, Region: regions[index%len(regions)], Link: cmp.Or(options.Link, defaultLink), Operator: index == 0,
		})
		directory := filepath.Join(options.Directory, name)
		identity := datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: cluster.Network.Chain, IsNeverRun: true}
		if err := datadir.Directory(directory).InstallUnsynced(identity, nil); err != nil {
			return nil, fmt.Errorf("enroll %s: %w", name, err)
		}
		cluster.Peers = append(cluster.Peers, NewPeer(device.Certificate, directory, address,
			options.Executable, "run", "--data", directory, "--simulated-loss", strconv.FormatFloat(options.LossPercent, 'f', -1, 64)))
	}
	return cluster, nil
}

// BuildRoster returns the roster of all peers.
func (c *Cluster) BuildRoster() (*roster.Roster, error) {
	fleet := new(roster.Roster)
	for _, peer := range c.Peers {
		if err := fleet.Put(roster.Device{Certificate: *peer.Certificate, Issued: peer.Certificate}); err != nil {
			return nil, err
		}
	}
	return fleet, nil
}

// Start starts every peer, and calls onStarted from any goroutine after each.
// The caller must call Close even if Start fails.
func (c *Cluster) Start(ctx context.Context, onStarted func()) error {
	seedCount := min(maxSeedCount, len(c.Peers))
	for index, seed := range c.Peers[:seedCount] {
		if err := seed.Start(ctx); err != nil {
			return err
		}
		onStarted()
		for otherIndex, other := range c.Peers {
			if otherIndex != index {
				other.arguments = append(other.arguments, "--bootstrap", seed.Address)
			}
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentStarts)
	for _, peer := range c.Peers[seedCount:] {
		group.Go(func() error {
			defer onStarted()
			return peer.Start(groupContext)
		})
	}
	return group.Wait()
}

// Close kills every peer that is running. It leaves the files.
func (c *Cluster) Close() {
	for _, peer := range c.Peers {
		peer.Kill()
	}
}
