package demo

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

const (
	// reviewDelay separates the answers of two scripted administrators, so that the page shows each.
	reviewDelay = time.Second
	// The administrators reject a payload that has rejectedText, and the actuators fail at one that has failingText.
	rejectedText = "100%"
	failingText  = "jam"
)

// serveConsole returns when ctx ends. It plays the operator of the first proposals, the administrators and the actuators.
func (d *demo) serveConsole(ctx context.Context) error {
	fleet, err := d.cluster.BuildRoster()
	if err != nil {
		return err
	}
	options := console.Options{DataDirectory: d.cluster.Peers[0].Directory, Address: dashboard.AnyPort}
	token, err := console.CreateToken(console.GetStateDirectory(options.DataDirectory), "operator", console.RoleOperator)
	if err != nil {
		return err
	}
	var scripts sync.WaitGroup
	defer scripts.Wait()
	scriptContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startScript := func(run func(context.Context) error) {
		scripts.Go(func() {
			if err := run(scriptContext); err != nil {
				cancel(err)
			}
		})
	}
	runningPeers, faultyPeer := d.cluster.Peers[:d.PeerCount-1], d.cluster.Peers[d.PeerCount-1]
	if d.PeerCount > 3 { // Three peers confirm a publication.
		faultyPeer.Kill()
		fmt.Fprintf(d.Output, "\n%s is killed, so that the console has an unconfirmed station.", faultyPeer.Certificate.Name)
	} else {
		runningPeers = d.cluster.Peers
	}
	for _, peer := range runningPeers {
		startScript(func(ctx context.Context) error { return runActuator(ctx, peer) })
	}
	err = dashboard.Serve(scriptContext, dashboard.Options{Console: options, Roster: fleet}, func(server *console.Server) {
		url := dashboard.FormatLoginURL(server.GetURL(), token)
		fmt.Fprintf(d.Output, "\nDashboard: %s\nPropose an order there. Scripted administrators sign it, unless its text has %q, and stations fail at %q.\n"+
			"Press Ctrl-C to stop the peers and remove their files.\n", url, rejectedText, failingText)
		if d.IsTerminal {
			openBrowser(url)
		}
		for index := range credentials.Threshold {
			startScript(func(ctx context.Context) error { return d.runAdministrator(ctx, server.GetURL(), index) })
		}
		startScript(func(ctx context.Context) error { return proposeExamples(ctx, server.GetURL(), token) })
	})
	if err == nil && ctx.Err() == nil {
		return context.Cause(scriptContext)
	}
	return err
}

func proposeExamples(ctx context.Context, url, token string) error {
	operator, err := console.NewClient(url, nil)
	if err != nil {
		return err
	}
	operator.Token = token
	for _, example := range []struct{ payload, reason string }{
		{"open 60%", "Normal operation"}, {"open " + rejectedText, "A slip, which the administrators reject"}, {"close", "The river is at 4.2 m and rising"},
	} {
		var draft console.Draft
		order := &console.OrderRequest{Subject: "intake/16", Payload: example.payload, Groups: []string{"*"}}
		if err := operator.Call(ctx, http.MethodPost, "/v1/drafts", console.DraftRequest{Order: order}, &draft); err != nil {
			return err
		}
		if err := operator.Call(ctx, http.MethodPost, "/v1/proposals", console.ProposalRequest{Record: draft.Record, Reason: example.reason}, &struct{}{}); err != nil {
			return err
		}
		wait.Sleep(ctx, (credentials.Threshold+1)*reviewDelay)
	}
	return nil
}

// runAdministrator answers each proposal as the administrator with index would with 'sign --console'.
func (d *demo) runAdministrator(ctx context.Context, url string, index int) error {

	administrator, err := console.NewClient(url, nil)
	if err != nil {
		return err
	}
	administrator.Signer = d.cluster.Network.Administrators[index].Signer
	return administrator.FollowEvents(ctx, "", "proposal.created", func(event console.Event) error {
		var proposal console.Proposal
		if err := event.DecodeData(&proposal); err != nil {
			return err
		}
		wait.Sleep(ctx, time.Until(event.Time.Add(time.Duration(index+1)*reviewDelay)))
		if err := d.answerProposal(ctx, administrator, proposal.ID); err != nil && !client.HasCode(err, console.CodeConflict) { // It may be withdrawn.
			return err
		}
		return nil
	})
}

func (d *demo) answerProposal(ctx context.Context, administrator *console.Client, id string) error {
	var proposal console.Proposal
	if err := administrator.Call(ctx, http.MethodGet, "/v1/proposals/"+id, nil, &proposal); err != nil || proposal.State != console.StateOpen {
		return err
	}
	document, err := console.ParseOrders(proposal.Record)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(document.Files(), func(file *record.File) bool { return strings.Contains(string(file.Payload()), rejectedText) }) {
		return administrator.Call(ctx, http.MethodPost, "/v1/proposals/"+id+"/rejection", console.ReasonRequest{Reason: "That would flood the works"}, &proposal)
	}
	for _, file := range document.Files() {
		if err := file.Sign(d.cluster.Network.Chain, administrator.Signer); err != nil {
			return err
		}
	}
	return administrator.Call(ctx, http.MethodPost, "/v1/proposals", console.ProposalRequest{Record: string(document.Armor())}, &proposal)
}

// runActuator acknowledges the orders of peer until ctx ends.
func runActuator(ctx context.Context, peer *localcluster.Peer) error {
	consumer, err := peer.Client.OpenConsumer(ctx, consumerName, client.ConsumerOptions{})
	for err == nil {
		var delivery client.Delivery
		if delivery, err = consumer.Next(ctx); err == nil {
			acknowledgement := client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}
			if strings.Contains(string(delivery.Payload), failingText) {
				acknowledgement.Result, acknowledgement.Reason = client.ResultFailed, "torque limit"
			}
			err = consumer.Acknowledge(ctx, acknowledgement)
		}
	}
	return err
}

// openBrowser does nothing without a desktop. The URL has been printed, so a failure needs no message.
func openBrowser(url string) {
	program := "xdg-open"
	if runtime.GOOS == "darwin" {
		program = "open"
	} else if os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") == "" {
		return
	}
	go func() { _ = exec.Command(program, url).Run() }()
}
