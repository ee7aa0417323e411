package process

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// startConsoleCluster returns three synchronized peers without packet loss. The first two are operators' peers.
func startConsoleCluster(t testing.TB) *cluster {
	t.Helper()
	c := enrollProgram(t, localcluster.Options{Executable: executable, PeerCount: 3})
	template := *c.Peers[1].Certificate
	template.Operator = true
	device := c.Network.Enroll(template)
	identity := datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: c.Network.Chain}
	requireSuccess(t, datadir.Directory(c.Peers[1].Directory).Install(identity, nil))
	c.Peers[1].Certificate = device.Certificate
	requireSuccess(t, c.Start(newContext(t, liveDeadline), func() {}))
	c.waitForConvergence(catchUpDeadline)
	return c
}

// consoleProcess is a console that keeps its address over restarts.
type consoleProcess struct {
	*process
	cluster   *cluster
	peer      *localcluster.Peer
	arguments []string
	address   string
	url       string
	// operator has the token of "desk-1", which tokenPath holds too.
	operator  *console.Client
	tokenPath string
}

func (c *cluster) startConsole(peerIndex int, flags ...string) *consoleProcess {
	fleet, err := c.BuildRoster()
	requireSuccess(c.t, err)
	return c.startConsoleWithRoster(peerIndex, fleet, flags...)
}

func (c *cluster) startConsoleWithRoster(peerIndex int, fleet *roster.Roster, flags ...string) *consoleProcess {
	t, peer := c.t, c.Peers[peerIndex]
	t.Helper()
	host, _, _ := net.SplitHostPort(peer.Address)
	p := &consoleProcess{cluster: c, peer: peer, address: host + ":0"}
	p.arguments = append([]string{"console", "--data", peer.Directory, "--roster", writeConsoleFile(t, "roster.csv", fleet.Encode())}, flags...)
	p.start()
	token := runProgram(t, executable, "console", "token", "create", "--data", peer.Directory, "desk-1")
	p.operator, p.tokenPath = p.newClient(), writeConsoleFile(t, "token", []byte(token))
	p.operator.Token = strings.TrimSpace(token)
	return p
}

func writeConsoleFile(t testing.TB, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	requireSuccess(t, os.WriteFile(path, content, 0o600))
	return path
}

func (p *consoleProcess) start() {
	p.process = startProcess(p.cluster.t, exec.Command(executable, append(p.arguments, "--listen", p.address)...))
	p.waitForOutput("Console: ")
	match := regexp.MustCompile(`Console: (https?://(\S+))`).FindStringSubmatch(p.output.String())
	p.url, p.address = match[1], match[2]
}

func (p *consoleProcess) kill() { _ = p.endWithSignal(syscall.SIGKILL) }

func (p *consoleProcess) newClient() *console.Client {
	client, err := console.NewClient(p.url, nil)
	requireSuccess(p.t, err)
	return client
}

func (p *consoleProcess) newAdministrator(key credentials.Key) *console.Client {
	client := p.newClient()
	client.Signer = key.Signer
	return client
}

// propose runs the propose command, and returns the start of the proposal's ID.
func (p *consoleProcess) propose(arguments ...string) string {
	p.t.Helper()
	output := runProgram(p.t, executable, append([]string{"propose", "--console", p.url, "--token-file", p.tokenPath}, arguments...)...)
	return regexp.MustCompile(`: proposal (\w{12}) is `).FindStringSubmatch(output)[1]
}

// proposeText proposes a setpoint for station-3.
func (p *consoleProcess) proposeText(subject, payload string, flags ...string) string {
	p.t.Helper()
	return p.propose(append([]string{"--subject", subject, "--text", payload, "--device", "station-3"}, flags...)...)
}

func (p *consoleProcess) getProposal(id string) (proposal console.Proposal) {
	p.t.Helper()
	requireSuccess(p.t, p.operator.Call(p.t.Context(), http.MethodGet, "/v1/proposals/"+id, nil, &proposal))
	return proposal
}

func (p *consoleProcess) waitForProposal(id, description string, isSatisfied func(console.Proposal) bool) (proposal console.Proposal) {
	p.t.Helper()
	defer func() {
		if p.t.Failed() {
			p.t.Logf("proposal: %+v\n%s", proposal, &p.errorOutput)
		}
	}()
	waitUntil(p.t, fmt.Sprintf("proposal %s: %s", id, description), func() bool {
		return p.operator.Call(p.t.Context(), http.MethodGet, "/v1/proposals/"+id, nil, &proposal) == nil && isSatisfied(proposal)
	})
	return proposal
}

func (p *consoleProcess) waitForState(id string, state console.State) console.Proposal {
	p.t.Helper()
	return p.waitForProposal(id, string(state), func(proposal console.Proposal) bool { return proposal.State == state })
}

// signRecord returns the request that adds the signatures of keys.
func signRecord(t testing.TB, chain *record.Chain, text string, keys ...credentials.Key) console.ProposalRequest {
	document, err := record.ParseDocument([]byte(text))
	requireSuccess(t, err)
	document = document.WithoutSignatures()
	for _, file := range document.Files() {
		for _, key := range keys {
			requireSuccess(t, file.Sign(chain, key.Signer))
		}
	}
	return console.ProposalRequest{Record: string(document.Armor())}
}

func (p *consoleProcess) addSignatures(id string, keys ...credentials.Key) error {
	request := signRecord(p.t, p.cluster.Network.Chain, p.getProposal(id).Record, keys...)
	return p.operator.Call(p.t.Context(), http.MethodPost, "/v1/proposals", request, &console.Proposal{})
}

// readEvents returns the events after cursor, until isLast accepts one.
func (p *consoleProcess) readEvents(cursor, typePrefix string, isLast func(console.Event) bool) (events []console.Event) {
	p.t.Helper()
	err := p.operator.FollowEvents(newContext(p.t, liveDeadline), cursor, typePrefix, func(event console.Event) error {
		if events = append(events, event); isLast(event) {
			return io.EOF
		}
		return nil
	})
	if !errors.Is(err, io.EOF) {
		p.t.Fatalf("after %d events: %v", len(events), err)
	}
	return events
}

// signerProcess is 'sign --console' in a home directory of its own, which has only a chain file and an encrypted key.
type signerProcess struct {
	*process
	input io.WriteCloser
}

func startSigner(t testing.TB, chain *record.Chain, key credentials.Key, flags ...string) *signerProcess {
	t.Helper()
	return startSignerCommand(t, newSignerCommand(t, t.TempDir(), chain, key, flags...))
}

func newSignerCommand(t testing.TB, home string, chain *record.Chain, key credentials.Key, flags ...string) *exec.Cmd {
	encrypted, err := keyfile.EncodePrivateKey(key.Private, key.Name, []byte("passphrase"))
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(filepath.Join(home, "key"), encrypted, 0o600))
	requireSuccess(t, os.WriteFile(filepath.Join(home, "chain"), chain.Armor(), 0o600))
	command := exec.Command(executable, append([]string{"sign", "--chain", "chain", "--key", "key"}, flags...)...)
	command.Dir, command.Env = home, append(os.Environ(), "HOME="+home, "XDG_CONFIG_HOME="+home, "XDG_STATE_HOME="+home, "SSH_AUTH_SOCK=")
	return command
}

func startSignerCommand(t testing.TB, command *exec.Cmd) *signerProcess {
	input, err := command.StdinPipe()
	requireSuccess(t, err)
	signer := &signerProcess{startProcess(t, command), input}
	signer.typeLine("passphrase")
	return signer
}

func (s *signerProcess) typeLine(line string) {
	_, err := fmt.Fprintln(s.input, line)
	requireSuccess(s.t, err)
}

// startSigners returns the first three administrators, who follow consoles.
func (c *cluster) startSigners(consoles ...*consoleProcess) (signers []*signerProcess) {
	c.t.Helper()
	flags := []string{"--follow"}
	for _, p := range consoles {
		flags = append(flags, "--console", p.url)
	}
	for _, key := range c.Network.Administrators[:credentials.Threshold] {
		signers = append(signers, startSigner(c.t, c.Network.Chain, key, flags...))
	}
	for _, signer := range signers {
		for _, p := range consoles {
			signer.waitForOutput("Connected to " + p.url)
		}
	}
	return signers
}

// answerProposal types line at each of signers, once it shows the proposal with number.
func answerProposal(signers []*signerProcess, number int, line string) {
	for _, signer := range signers {
		signer.t.Helper()
		signer.waitForOutput(fmt.Sprintf("PROPOSAL %d\n", number))
		signer.typeLine(line)
	}
}

// waitForPayloads requires that peer's log holds exactly the expected payloads, in any sequence.
func waitForPayloads(t testing.TB, peer *localcluster.Peer, expected ...string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%d orders", len(expected)), func() bool { return len(readLog(t, peer)) >= len(expected) })
	var payloads []string
	for _, order := range readLog(t, peer) {
		payloads = append(payloads, string(order.Payload))
	}
	if slices.Sort(payloads); !slices.Equal(payloads, slices.Sorted(slices.Values(expected))) {
		t.Fatalf("the log has the payloads %q, expected %q", payloads, expected)
	}
}
