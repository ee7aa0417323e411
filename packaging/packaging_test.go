// Package packaging_test builds the release artifacts and runs them.
package packaging_test

import (
	"bytes"
	"context"
	"debug/elf"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// A build for each target takes about a minute on two cores, so the test runs only on request.
var targetList = flag.String("targets", "", "comma-separated targets of build.sh to build and run, besides amd64")

var emulators = map[string]string{"arm64": "qemu-aarch64", "armv7": "qemu-arm", "mipsle": "qemu-mipsel"}

const exchangeTimeout = time.Minute

// program is a command prefix that runs in one working directory.
type program struct {
	prefix    []string
	directory string
}

func (p program) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, p.prefix[0], slices.Concat(p.prefix[1:], arguments)...)
	command.Dir = p.directory
	return command
}

// run splits arguments at spaces, and returns the output.
func (p program) run(t *testing.T, arguments string) string {
	t.Helper()
	command := p.buildCommand(t.Context(), strings.Fields(arguments)...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

// startPeer returns once the peer answers.
func (p program) startPeer(ctx context.Context, t *testing.T, name string, arguments ...string) (*client.Client, client.Status) {
	t.Helper()
	var log bytes.Buffer
	command := p.buildCommand(ctx, append([]string{"run", "--data", name, "--listen", "127.0.0.1:0", "--simulated-loss", "20"}, arguments...)...)
	command.Stderr = &log
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	peer := client.New(filepath.Join(p.directory, name))
	t.Cleanup(func() {
		t.Logf("%s ended with %v:\n%s", name, command.Wait(), &log)
	})
	for {
		if status, err := peer.GetStatus(ctx); err == nil {
			return peer, status
		} else if ctx.Err() != nil {
			t.Fatalf("%s did not start: %v", name, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func TestRelease(t *testing.T) {
	if *targetList == "" {
		t.Skip("run with -targets amd64,armv7")
	}
	// The package and the exchanges need amd64.
	targets := append([]string{"amd64"}, slices.DeleteFunc(strings.Split(*targetList, ","), func(target string) bool { return target == "amd64" })...)
	output := t.TempDir()
	t.Log(program{prefix: []string{"./build.sh", output}}.run(t, strings.Join(targets, " ")))
	program{[]string{"sha256sum"}, output}.run(t, "--check SHA256SUMS")
	locateBinary := func(target string) string { return filepath.Join(output, "quorumcast-linux-"+target) }
	for _, target := range targets {
		t.Run(target+" is static", func(t *testing.T) { checkStatic(t, locateBinary(target)) })
	}
	t.Run("the package runs the demo outside the checkout", func(t *testing.T) { checkPackage(t, output) })
	for _, target := range targets[1:] {
		t.Run(target+" exchanges orders with amd64", func(t *testing.T) {
			directory := t.TempDir()
			checkExchange(t, program{[]string{locateBinary("amd64")}, directory}, program{[]string{emulators[target], locateBinary(target)}, directory})
		})
	}
}

func checkStatic(t *testing.T, path string) {
	binary, err := elf.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = binary.Close() }()
	if slices.ContainsFunc(binary.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_INTERP }) {
		t.Errorf("%s needs a dynamic linker", path)
	}
}

func checkPackage(t *testing.T, output string) {
	packages, err := filepath.Glob(filepath.Join(output, "*_amd64.deb"))
	if len(packages) != 1 {
		t.Fatalf("packages %v, error %v, expected one", packages, err)
	}
	root := t.TempDir()
	program{prefix: []string{"dpkg-deb", "--extract", packages[0], root}}.run(t, "")
	for _, path := range []string{"lib/systemd/system/quorumcast.service", "usr/share/bash-completion/completions/quorumcast", "usr/share/doc/quorumcast/docs/deployment.md"} {
		if file, err := os.Stat(filepath.Join(root, path)); err != nil || file.Size() == 0 {
			t.Errorf("%s is missing or empty in the package: %v", path, err)
		}
	}
	checkManual(t, filepath.Join(root, "usr/share/doc/quorumcast"))
	installed := program{[]string{filepath.Join(root, "usr/bin/quorumcast")}, t.TempDir()}
	packageVersion := strings.Split(filepath.Base(packages[0]), "_")[1]
	if output := strings.TrimSpace(installed.run(t, "--version")); output != "quorumcast version "+packageVersion {
		t.Errorf("--version prints %q, expected the package's version %s", output, packageVersion)
	}
	installed.run(t, "demo --peers 8")
}

// checkManual requires executable examples, and a target for each relative link of the manual in directory.
func checkManual(t *testing.T, directory string) {
	if file, err := os.Stat(filepath.Join(directory, "examples/simulated_plc.py")); err != nil || file.Mode().Perm() != 0o755 {
		t.Errorf("examples/simulated_plc.py is not executable in the package: %v", err)
	}
	pages, _ := filepath.Glob(filepath.Join(directory, "docs/*.md"))
	for _, page := range append(pages, filepath.Join(directory, "README.md"), filepath.Join(directory, "CHANGELOG.md")) {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`\]\(([^):#]+)[)#]`).FindAllStringSubmatch(string(text), -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(page), match[1])); err != nil {
				t.Errorf("%s has a broken link in the package: %v", filepath.Base(page), err)
			}
		}
	}
}

// checkExchange has each architecture sign, publish and receive the largest
// order. Its erasure code has assembly on one side and none on the other.
func checkExchange(t *testing.T, native, emulated program) {
	ctx, cancel := context.WithTimeout(t.Context(), exchangeTimeout)
	defer cancel()
	native.run(t, "key generate --no-passphrase --out ana")
	emulated.run(t, "key generate --no-passphrase --out raj")
	native.run(t, "key generate --no-passphrase --out enroll")
	native.run(t, "genesis create --name release --threshold 2 --admin ana=ana.pub --admin raj=raj.pub --enrollment-key enroll.pub --out chain")
	native.run(t, "device enroll --chain chain --enrollment-key enroll --name native --serial 1 --data native")
	emulated.run(t, "device enroll --chain chain --enrollment-key enroll --name emulated --serial 4294967294 --data emulated")
	nativePeer, status := native.startPeer(ctx, t, "native")
	if output := strings.TrimSpace(native.run(t, "--version")); output != "quorumcast version "+status.Version {
		t.Errorf("status has version %q, expected that in %q", status.Version, output)
	}
	emulatedPeer, _ := emulated.startPeer(ctx, t, "emulated", "--bootstrap", status.ListenAddress)

	var payload []byte
	for index := 0; len(payload) < record.MaxPayloadSize; index++ {
		payload = fmt.Appendf(payload, "%7d\n", index)
	}
	if err := os.WriteFile(filepath.Join(native.directory, "payload"), payload, 0o600); err != nil {
		t.Fatal(err)
	}
	for name, author := range map[string]program{"native": native, "emulated": emulated} {
		orderPath := name + ".order"
		author.run(t, "order create --chain chain --payload payload --out "+orderPath+" --subject "+name)
		native.run(t, "sign --chain chain --key ana --yes "+orderPath)
		emulated.run(t, "sign --chain chain --key raj --yes "+orderPath)
		author.run(t, "publish "+orderPath+" --data "+name)
	}
	for name, peer := range map[string]*client.Client{"native": nativePeer, "emulated": emulatedPeer} {
		var subjects []string
		for order, err := range peer.FollowOrders(ctx, "") {
			if err != nil || !bytes.Equal(order.Payload, payload) {
				t.Fatalf("%s: order %q has %d bytes, error %v, expected the payload", name, order.Subject, len(order.Payload), err)
			}
			if subjects = append(subjects, order.Subject); len(subjects) == 2 {
				break
			}
		}
		if slices.Sort(subjects); !slices.Equal(subjects, []string{"emulated", "native"}) {
			t.Errorf("%s delivered %q, expected one order from each side", name, subjects)
		}
	}
}
