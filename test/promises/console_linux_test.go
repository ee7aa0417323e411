package promises

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	consoleTokenPath = "desk.token"
	// The console is killed, and a proposal stays below the threshold, at these multiples of the intervals of faults and orders.
	consoleFaultIntervalFactor, withheldIntervalFactor = 7, 12
)

// console is the service of the control room. Its desk proposes orders, and each administrator signs them in a process of their own.
type console struct {
	run        *run
	service    *service
	url, token string
	// firstCursor precedes the events of all orders.
	firstCursor string
	mutex       sync.Mutex // held during a restart
	// pollMutex keeps the answers in the history in the sequence in which the console gave them.
	pollMutex sync.Mutex
}

type proposal struct {
	State, Detail string
	Signed        []string
}

func (r *run) startConsole() {
	controlRoom := r.peers[controlRoomIndex]
	address := fmt.Sprintf("127.73.1.1:%d", controlRoom.port.listenAddress.Port())
	token := r.runCommand("console", "token", "create", "--data", controlRoom.directory, "desk")
	r.writeFile(consoleTokenPath, token)
	c := &console{run: r, url: "http://" + address, token: strings.TrimSpace(string(token)), service: &service{name: "console", arguments: []string{
		r.executable, "console", "--data", controlRoom.directory, "--roster", filepath.Join(r.directory, "roster.csv"), "--listen", address,
	}}}
	controlRoom.startService(c.service)
	r.console = c
	var list struct{ Cursor string }
	r.waitUntil("the console answers", liveDeadline, func() bool { return c.getJSON("proposals", &list) == http.StatusOK })
	c.firstCursor = list.Cursor
}

func (c *console) restartProcess(random *rand.Rand) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.run.history.append(event{Kind: kindConsoleKilled})
	c.service.stopProcess(syscall.SIGKILL)
	sleepFor(c.run.ctx, time.Duration(random.Int64N(int64(time.Second))))
	c.run.peers[controlRoomIndex].startService(c.service)
}

func (c *console) sendRequest(ctx context.Context, method, path, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.url+"/v1/"+path, strings.NewReader(body))
	c.run.requireSuccess(err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	return http.DefaultClient.Do(request)
}

// getJSON returns the response's status, or 0 if there was no complete response.
func (c *console) getJSON(path string, result any) int {
	response, err := c.sendRequest(c.run.ctx, http.MethodGet, path, "")
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	if json.NewDecoder(response.Body).Decode(result) != nil {
		return 0
	}
	return response.StatusCode
}

func (c *console) listFlags() []string {
	return []string{"--console", c.url, "--token-file", consoleTokenPath}
}

// signProposal answers only the proposal id. It returns true if the signer reports that the console has the signature.
func (c *console) signProposal(authority generation, keyIndex int, id string) (isSigned bool) {
	r := c.run
	command := exec.CommandContext(r.ctx, r.executable, "sign", "--chain", authority.chainPath, "--key", authority.keyPaths[keyIndex], "--console", c.url)
	command.Dir, command.Env = r.directory, []string{"HOME=" + r.directory}
	input, err := command.StdinPipe()
	r.requireSuccess(err)
	output, err := command.StdoutPipe()
	r.requireSuccess(err)
	r.requireSuccess(command.Start())
	var number string
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.HasPrefix(lines.Text(), "Connected to "); {
		if shown, isProposal := strings.CutPrefix(lines.Text(), "PROPOSAL "); isProposal {
			number = shown
		} else if lines.Text() == "ORDER "+id {
			_, err = fmt.Fprintln(input, "sign", number)
			isSigned = err == nil
		}
	}
	_ = input.Close()                  // It fails only if the signer has ended.
	_, _ = io.Copy(io.Discard, output) // Wait reports a failure of the signer.
	return command.Wait() == nil && isSigned
}

// collectSignatures proposes the unsigned order, and repeats each step that a kill of the console interrupts. It returns once the
// proposal is closed, or has fewer than threshold signatures and all of signerCount. State is empty if it was rightly refused.
func (c *console) collectSignatures(random *rand.Rand, authority generation, drafted order, signerCount int) (found proposal) {
	r, path := c.run, drafted.path+".proposal"
	r.writeFile(path, drafted.unsigned)
	keyIndexes, isProposed := random.Perm(administratorCount)[:signerCount], false
	isSigned := make([]bool, signerCount)
	r.waitUntil("the proposal of "+drafted.path+" is complete", r.duration+catchUpDeadline, func() bool {
		found = proposal{}
		signedCount := len(slices.DeleteFunc(slices.Clone(isSigned), func(isSet bool) bool { return !isSet }))
		switch code := c.getJSON("proposals/"+drafted.ID, &found); {
		case code == http.StatusNotFound && !isProposed:
			_, err := r.tryCommand(append([]string{"propose", "--reason", "the river rises", path}, c.listFlags()...)...)
			isProposed = err == nil
			return !isProposed && c.isOutdated(drafted)
		case code == http.StatusNotFound || found.State == "open" && len(found.Signed) < signedCount:
			r.requireSuccess(fmt.Errorf("the console has %+v for %s, after it had accepted that and %d signatures", found, drafted.path, signedCount))
		case found.State == "open" && len(found.Signed) < signerCount:
			var signers sync.WaitGroup
			for index, keyIndex := range keyIndexes {
				signers.Go(func() { isSigned[index] = isSigned[index] || c.signProposal(authority, keyIndex, drafted.ID) })
			}
			signers.Wait()
			return false
		}
		return found.State != "" && found.State != "publishing" && (found.State != "open" || signerCount < threshold)
	})
	return found
}

// isOutdated reports whether an order has expired, or the control room has left its generation.
func (c *console) isOutdated(drafted order) bool {
	status, _ := c.run.peers[controlRoomIndex].getStatus(c.run.ctx)
	return status.Generation > drafted.Generation || !drafted.ExpiresAt.IsZero() && time.Now().After(drafted.ExpiresAt)
}

// publishOrder returns true if the console confirms an order for which it has collected the signatures itself.
func (c *console) publishOrder(random *rand.Rand, issued order) bool {
	authority := c.run.getAuthority()
	if authority.number != issued.Generation {
		return false
	}
	found := c.collectSignatures(random, authority, issued, threshold)
	if found.State == "published" {
		c.run.history.append(event{Kind: kindPublished, Peer: controlRoomIndex, Entry: entry{ID: issued.ID}, HTTPStatus: http.StatusOK, Detail: publishedByConsole})
	} else if !c.isOutdated(issued) {
		c.run.requireSuccess(fmt.Errorf("the proposal of %s is %+v, expected it to be published", issued.path, found))
	}
	return found.State == "published"
}

// withholdSignature leaves a proposal one signature short. The rule "authentic" fails if any peer gets its order.
func (c *console) withholdSignature(random *rand.Rand) {
	authority := c.run.getAuthority()
	drafted := c.run.draftOrder(random, authority)
	if found := c.collectSignatures(random, authority, drafted, threshold-1); found.State != "open" && !c.isOutdated(drafted) {
		c.run.requireSuccess(fmt.Errorf("the proposal of %s is %+v, expected it to be open", drafted.path, found))
	}
	c.run.history.append(event{Kind: kindForged, Entry: entry{ID: drafted.ID}, Detail: "under-signed proposal"})
}

// checkEvents requires one event for each order of the control room's log, in its sequence, despite the kills.
func (c *console) checkEvents() {
	r := c.run
	ctx, cancel := context.WithTimeout(r.ctx, liveDeadline)
	defer cancel()
	var response *http.Response
	r.waitUntil("the console answers", liveDeadline, func() bool {
		var err error
		response, err = c.sendRequest(ctx, http.MethodGet, "events?type=order.delivered&after="+c.firstCursor, "") //nolint:bodyclose // cancel closes it.
		return err == nil
	})
	lines, expected := bufio.NewScanner(response.Body), r.peers[controlRoomIndex].getFollowedIDs()
	for lines.Buffer(nil, maxLineSize); len(expected) > 0 && lines.Scan(); {
		if data, isData := strings.CutPrefix(lines.Text(), "data: "); isData {
			var delivered struct {
				Data struct{ Order struct{ ID string } }
			}
			if err := json.Unmarshal([]byte(data), &delivered); err != nil || delivered.Data.Order.ID != expected[0] {
				r.requireSuccess(fmt.Errorf("the console's event is %.300s, expected order %s", data, expected[0]))
			}
			expected = expected[1:]
		}
	}
	if len(expected) > 0 {
		r.requireSuccess(fmt.Errorf("the console has no event for the last %d orders; status %d", len(expected), response.StatusCode))
	}
}
