package process

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func startLosslessPair(t *testing.T) *cluster {
	c := enrollProgram(t, localcluster.Options{Executable: executable, PeerCount: 2})
	requireSuccess(t, c.Start(newContext(t, liveDeadline), func() {}))
	c.waitForConvergence(catchUpDeadline)
	return c
}

// restoreDrill changes the files of a station that has one witness and one consumer.
type restoreDrill struct {
	*cluster
	station *localcluster.Peer
}

// startRestoreDrill returns a drill whose station has run a command, and holds a rotation that seals it.
func startRestoreDrill(t *testing.T) restoreDrill {
	c := startLosslessPair(t)
	d := restoreDrill{c, c.Peers[1]}
	d.runNewCommand()
	next, rotation := c.Network.Rotate(credentials.RotationOptions{
		Draft: record.RotationDraft{IssuedAt: credentials.Epoch, SealedOrders: credentials.ListSealEntries(c.published...)},
	})
	_, err := c.Peers[0].Client.Publish(newContext(t, liveDeadline), rotation.Armor())
	requireSuccess(t, err)
	c.Network = next
	d.runNewCommand()
	return d
}

// runNewCommand publishes a one-shot command, and requires that it is the next order that the station's consumer gets.
func (d restoreDrill) runNewCommand() {
	d.t.Helper()
	ctx := newContext(d.t, liveDeadline)
	d.waitForStartDate(d.station)
	header := record.Header{Subject: fmt.Sprint("dose/", len(d.published)), IssuedAt: time.Now().UnixMilli(), OneShot: true}
	d.publishOrder(d.Peers[0], d.Network.SignOrder(header, nil))
	consumer, err := d.station.Client.OpenConsumer(ctx, "pump", client.ConsumerOptions{})
	requireSuccess(d.t, err)
	delivery, err := consumer.Next(ctx)
	if err != nil || delivery.Subject != header.Subject || delivery.Attempt != 1 {
		d.t.Fatalf("the consumer got %q as attempt %d, error %v; expected %q as attempt 1", delivery.Subject, delivery.Attempt, err, header.Subject)
	}
	requireSuccess(d.t, consumer.Acknowledge(ctx, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
}

// runScript runs a shell script in the station's data directory. $BACKUP is a path outside it.
func (d restoreDrill) runScript(script string) {
	d.t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir, command.Env = d.station.Directory, append(command.Environ(), "BACKUP="+filepath.Dir(d.station.Directory)+"/backup")
	if output, err := command.CombinedOutput(); err != nil {
		d.t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

func (d restoreDrill) readEpoch() uint64 {
	opened, err := store.Open(store.Config{Directory: datadir.Directory(d.station.Directory).StorePath(), Network: d.Network.Chain.NetworkID(), ReadOnly: true})
	requireSuccess(d.t, err)
	return opened.GetEpoch()
}

// checkScript takes a backup, runs a command, kills the station, applies script, and runs another command.
func (d restoreDrill) checkScript(script string, expectsRecovery bool) {
	d.t.Log(script)
	if strings.Contains(script, "rsync") {
		requireProgram(d.t, "rsync")
	}
	restartAround := func(script string) {
		d.station.Kill()
		d.runScript(script)
		requireSuccess(d.t, d.station.Start(newContext(d.t, liveDeadline)))
		requireSuccess(d.t, d.station.WaitForStatus(newContext(d.t, catchUpDeadline), func(status client.Status) bool {
			return status.Synchronized && !status.Recovering && status.Generation == 2 && status.Storage.DamagedCount == 0
		}))
	}
	epoch := d.readEpoch()
	restartAround(`rm -rf "$BACKUP" api.sock; cp -a . "$BACKUP"`)
	d.runNewCommand()
	restartAround(script)
	d.runNewCommand()
	if hasRecovered := d.readEpoch() != epoch; hasRecovered != expectsRecovery {
		d.t.Fatalf("new epoch %t, expected %t", hasRecovered, expectsRecovery)
	}
}

// zeroFunction defines a shell function that overwrites files with zeros.
const zeroFunction = `zero() { for f; do size=$(wc -c <"$f"); truncate -s 0 "$f"; truncate -s "$size" "$f"; done; }; `

func TestNoCommandRunsTwiceAfterARestoreOrALoss(t *testing.T) {
	t.Parallel()
	groups := map[string][]string{
		"loss": {
			`rm -r store/log`, `rm -r store/state`, `rm -r store/journal`, `rm -r store`, zeroFunction + `zero store/log/*`, `truncate -s -50 store/log/*`,
		},
		"combination": {
			zeroFunction + `zero store/state/chain.state`, zeroFunction + `zero store/journal/*`,
			`cp "$BACKUP"/store/journal/* store/journal`, `cp -a "$BACKUP"/. .; truncate -s 60 store/log/*`,
			zeroFunction + `zero store.epoch store/*/*; touch never-run`,
		},
	}
	for name, command := range map[string]string{
		"cp -a": `cp -a "$BACKUP"/PART/. PART`, "cp -r": `cp -r "$BACKUP"/PART/. PART`, "tar": `tar -cC "$BACKUP" PART | tar -x`,
		"rsync": `rsync -a "$BACKUP"/PART/ PART`, "rsync in place": `rsync -ac --inplace --delete "$BACKUP"/PART/ PART`,
	} {
		for _, part := range []string{".", "store", "store/log", "store/state", "store/journal"} {
			groups[name] = append(groups[name], strings.ReplaceAll(command, "PART", part))
		}
	}
	for name, scripts := range groups {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if testing.Short() {
				scripts = scripts[:1]
			}
			d := startRestoreDrill(t)
			for _, script := range scripts {
				d.checkScript(script, true)
			}
		})
	}
}

func TestHarmlessChangesToFilesStartNoRecovery(t *testing.T) {
	t.Parallel()
	d := startRestoreDrill(t)
	for _, script := range []string{
		`chown -R "$(id -u)" .; chmod -R g-r .; find . -exec touch {} +`,
		zeroFunction + `zero store.epoch store/log/*.index $(ls store/state/*.state | grep -v chain)`,
		zeroFunction + `zero store/log/*.data`,
	} {
		d.checkScript(script, false)
	}
}

// The drill stops and starts the station in place of systemctl.
func TestBackupProcedureOfTheManualWorks(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/storage.md")
	requireSuccess(t, err)
	blocks := regexp.MustCompile("(?ms)^```sh\n(.*?)^```").FindAllStringSubmatch(string(page), -1)
	if len(blocks) != 3 {
		t.Fatalf("%d shell blocks, expected those for a backup, a restore and a disk image", len(blocks))
	}
	d := startRestoreDrill(t)
	replacer := strings.NewReplacer("systemctl", "true", "/var/lib/quorumcast", d.station.Directory, "/root", t.TempDir())
	for index, block := range blocks {
		d.checkScript(replacer.Replace(block[1]), index > 0)
	}
}
