package process

import (
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// keyCeremony holds the files of a rotation in which every administrator renews a key.
type keyCeremony struct {
	*cluster
	directory, chainPath, rotationPath, supplementPath string
	oldKeyPaths, newKeyPaths, administratorFlags       []string
}

func startKeyCeremony(t *testing.T, peerCount int) *keyCeremony {
	k := &keyCeremony{cluster: startCluster(t, peerCount), directory: t.TempDir()}
	k.chainPath = k.writeFile("chain", k.Network.Chain.Armor())
	k.supplementPath = filepath.Join(k.directory, "supplement")
	for _, administrator := range k.Network.Administrators {
		k.newKeyPaths = append(k.newKeyPaths, k.writeKey(administrator.Name, administrator))
	}
	k.renewKeys("second")
	return k
}

// renewKeys prepares the keys of the next rotation.
func (k *keyCeremony) renewKeys(generationName string) {
	k.rotationPath, k.oldKeyPaths, k.newKeyPaths, k.administratorFlags = filepath.Join(k.directory, generationName), k.newKeyPaths, nil, nil
	for _, administrator := range k.Network.Administrators {
		path := k.writeKey(administrator.Name+"-"+generationName, k.Network.NewKey(administrator.Name, generationName))
		k.newKeyPaths, k.administratorFlags = append(k.newKeyPaths, path), append(k.administratorFlags, fmt.Sprintf("--admin=%s=%s.pub", administrator.Name, path))
	}
}

func (k *keyCeremony) writeKey(name string, key credentials.Key) string {
	block, err := ssh.MarshalPrivateKey(key.Private, "")
	requireSuccess(k.t, err)
	k.writeFile(name+".pub", ssh.MarshalAuthorizedKey(key.Signer.PublicKey()))
	return k.writeFile(name, pem.EncodeToMemory(block))
}

func (k *keyCeremony) writeFile(name string, content []byte) string {
	path := filepath.Join(k.directory, name)
	requireSuccess(k.t, os.WriteFile(path, content, 0o600))
	return path
}

func (k *keyCeremony) buildDraftCommand(peerIndex int) []string {
	return append([]string{"rotation", "create", "--chain", k.chainPath, "--data", k.Peers[peerIndex].Directory, "--out", k.rotationPath}, k.administratorFlags...)
}

// signRecord returns what the last signer saw.
func (k *keyCeremony) signRecord(path, chainPath string, keyPaths []string) (output string) {
	for _, keyPath := range keyPaths[:credentials.Threshold] {
		// Other tests and runs sign other rotations with the same keys, so each ceremony has its own account.
		output = runProgram(k.t, "env", "HOME="+k.directory, "XDG_CONFIG_HOME=", executable, "sign", "--chain", chainPath, "--key", keyPath, "--yes", "--no-other-rotation", path)
	}
	return output
}

func (k *keyCeremony) draftAndSignRotation() {
	runProgram(k.t, executable, k.buildDraftCommand(0)...)
	k.signRecord(k.rotationPath, k.chainPath, k.newKeyPaths)
	k.signRecord(k.rotationPath, k.chainPath, k.oldKeyPaths)
}

func (k *keyCeremony) stopPeers(indexes ...int) {
	for _, index := range indexes {
		requireSuccess(k.t, k.Peers[index].Stop())
	}
}

func (k *keyCeremony) startPeers(indexes ...int) {
	for _, index := range indexes {
		requireSuccess(k.t, k.Peers[index].Start(newContext(k.t, liveDeadline)))
	}
}

func requireSubstrings(t *testing.T, output string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if !strings.Contains(output, text) {
			t.Fatalf("expected %q in the output:\n%s", text, output)
		}
	}
}

func TestOrderAfterTheRotationDraftReachesOfflineAndWipedPeers(t *testing.T) {
	t.Parallel()
	k := startKeyCeremony(t, 5)
	controlRoom := k.Peers[0].Directory
	k.publishText("intake/14", "open")
	k.waitForConvergence(liveDeadline)
	k.stopPeers(4)
	k.draftAndSignRotation()
	k.publishText("intake/14", "close")
	requireFailure(t, "would strand orders", "publish", "--data", controlRoom, k.rotationPath)

	runProgram(t, executable, "supplement", "create", "--chain", k.chainPath, "--rotation", k.rotationPath, "--data", controlRoom, "--out", k.supplementPath)
	requireFailure(t, "threshold", "publish", "--data", controlRoom, k.rotationPath, k.supplementPath)
	requireSubstrings(t, k.signRecord(k.supplementPath, k.supplementPath+".chain", k.newKeyPaths), "| close")
	requireSubstrings(t, runProgram(t, executable, "publish", "--data", controlRoom, k.supplementPath, k.rotationPath), ": published supplement", ": published rotation")
	k.stopPeers(3)
	requireSuccess(t, os.RemoveAll(datadir.Directory(k.Peers[3].Directory).StorePath()))
	k.startPeers(3, 4)
	for _, peer := range k.Peers {
		requireSuccess(t, peer.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool { return status.Generation == 2 }))
	}
	k.waitForConvergence(catchUpDeadline)
}

// The two partitions run one after the other, and each has a bootstrap peer.
func TestOrdersOfAnotherPartitionAreAdoptedAtTheControlRoom(t *testing.T) {
	t.Parallel()
	k := startKeyCeremony(t, 6)
	controlRoom := k.Peers[0]
	k.draftAndSignRotation()
	k.stopPeers(0, 1, 4)
	small := k.publishOrder(k.Peers[3], k.newOrder("intake/14", []byte("close")))
	large := k.publishOrder(k.Peers[3], k.newOrder("pumps/schedule", newRandomPayload(20_000)))
	k.stopPeers(2, 3, 5)
	k.startPeers(0, 1, 4)
	runProgram(t, executable, "publish", "--data", controlRoom.Directory, k.rotationPath)
	for _, index := range []int{1, 4} {
		requireSuccess(t, k.Peers[index].WaitForStatus(newContext(t, liveDeadline), func(status client.Status) bool { return status.Generation == 2 }))
	}

	healedAt := time.Now()
	k.startPeers(2, 3, 5)
	requireSuccess(t, controlRoom.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool {
		return len(status.UnsealedReports) == 2 && !status.Healthy && status.OrderCount == 0
	}))
	t.Logf("reported %v after the healing", time.Since(healedAt))
	requireSubstrings(t, runProgram(t, executable, "status", "--data", controlRoom.Directory),
		fmt.Sprintf(`%s "intake/14", issued %s, signed by admin-1, admin-2, admin-3, reported by station-`, small.ID, client.NewTimestamp(credentials.Epoch)))
	runProgram(t, executable, "chain", "export", "--data", controlRoom.Directory, "--out", k.chainPath)
	draft := []string{"supplement", "create", "--chain", k.chainPath, "--data", controlRoom.Directory, "--out", k.supplementPath}
	requireFailure(t, "not the ID of an order", append(draft, "--only", strings.Repeat("0", 64))...)
	requireSubstrings(t, runProgram(t, executable, append(draft, "--only", small.ID.String())...), "1 of the 1 adopted orders")
	runProgram(t, executable, draft...)
	requireSubstrings(t, k.signRecord(k.supplementPath, k.chainPath, k.newKeyPaths),
		"| close", `"pumps/schedule"`, large.Verified.Header().Body.PayloadHash.String(), "2 of the 2 adopted orders are known only from reports")
	runProgram(t, executable, "publish", "--data", controlRoom.Directory, k.supplementPath)
	k.waitForConvergence(catchUpDeadline)
}

func TestRotationIsNotDraftedFromARecoveringPeer(t *testing.T) {
	t.Parallel()
	k := startKeyCeremony(t, 3)
	k.publishText("intake/14", "close")
	k.waitForConvergence(liveDeadline)
	k.stopPeers(0, 1, 2)
	requireSuccess(t, os.RemoveAll(datadir.Directory(k.Peers[2].Directory).StorePath()))
	requireFailure(t, "the peer is recovering", k.buildDraftCommand(2)...)
	k.startPeers(2)
	requireFailure(t, "the peer is recovering", k.buildDraftCommand(2)...)
	k.startPeers(0, 1)
	k.waitForConvergence(catchUpDeadline)
	requireSubstrings(t, runProgram(t, executable, k.buildDraftCommand(2)...), "1 orders of generation 1")
}

func TestMoreOrdersThanOneListHoldsAreAdoptedAndCarriedOver(t *testing.T) {
	t.Parallel()
	k := startKeyCeremony(t, 4)
	controlRoom := k.Peers[0].Directory
	k.stopPeers(3)
	k.draftAndSignRotation()
	var group errgroup.Group
	group.SetLimit(32)
	for index := range record.MaxListLength + 1 {
		order := k.newOrder(fmt.Sprint("intake/", index), nil)
		k.published = append(k.published, order)
		group.Go(func() error {
			_, err := k.Peers[0].Client.Publish(t.Context(), order.File.Armor())
			return err
		})
	}
	requireSuccess(t, group.Wait())
	runProgram(t, executable, "supplement", "create", "--chain", k.chainPath, "--rotation", k.rotationPath, "--data", controlRoom, "--out", k.supplementPath)
	for _, path := range []string{k.supplementPath, k.supplementPath + ".2"} {
		k.signRecord(path, k.supplementPath+".chain", k.newKeyPaths)
	}
	runProgram(t, executable, "publish", "--data", controlRoom, k.supplementPath+".2", k.rotationPath, k.supplementPath)
	runProgram(t, executable, "chain", "export", "--data", controlRoom, "--out", k.chainPath)

	k.renewKeys("third")
	k.draftAndSignRotation()
	runProgram(t, executable, "publish", "--data", controlRoom, k.rotationPath)
	k.startPeers(3)
	k.waitForConvergence(catchUpDeadline)
}
