package cli

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

const (
	// tokenVariable has a token for each --console, separated by commas.
	tokenVariable         = "QUORUMCAST_TOKEN"
	maxCredentialFileSize = 1 << 20
)

// tokenPattern keeps a wrong file, such as a private key, from being sent.
var tokenPattern = regexp.MustCompile(`^\w{1,100}$`)

// consoleOptions are the flags of the commands that call consoles.
type consoleOptions struct {
	consoleURLs, tokenPaths []string
	authorityPath           string
}

func (o *consoleOptions) addConsoleFlags(command *cobra.Command, usage string) {
	command.Flags().StringArrayVar(&o.consoleURLs, "console", nil, usage+" (repeatable)")
	command.Flags().StringVar(&o.authorityPath, "console-ca", "", "PEM `FILE` of the consoles' certificates or their authority (default: the system's authorities)")
}

func (o *consoleOptions) addTokenFlag(command *cobra.Command) {
	command.Flags().StringArrayVar(&o.tokenPaths, "token-file", nil, "`FILE` with the operator's token, once for each --console (default: $"+tokenVariable+")")
}

// newClients returns a client without credentials for each --console.
func (o *consoleOptions) newClients() ([]*console.Client, error) {
	var roots *x509.CertPool
	if o.authorityPath != "" {
		content, err := safefile.Read(o.authorityPath, maxCredentialFileSize)
		if roots = x509.NewCertPool(); err != nil {
			return nil, err
		} else if !roots.AppendCertsFromPEM(content) {
			return nil, fmt.Errorf("--console-ca %s holds no PEM certificate", o.authorityPath)
		}
	}
	return slicesx.MapOrFail(o.consoleURLs, func(consoleURL string) (*console.Client, error) { return console.NewClient(consoleURL, roots) })
}

// newOperatorClients gives each console only its own token.
func (o *consoleOptions) newOperatorClients() ([]*console.Client, error) {
	var tokens []string
	for _, path := range o.tokenPaths {
		content, err := safefile.Read(path, maxCredentialFileSize)
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, strings.TrimPrefix(string(content), "\ufeff"))
	}
	if variable := os.Getenv(tokenVariable); tokens == nil && variable != "" {
		tokens = strings.Split(variable, ",")
	}
	clients, err := o.newClients()
	if err != nil {
		return nil, err
	} else if len(tokens) != len(clients) {
		return nil, fmt.Errorf("%s for %s; give one for each with --token-file or $%s, from 'quorumcast console token create'",
			formatCount(len(tokens), "token"), formatCount(len(clients), "console"), tokenVariable)
	}
	for index := range clients {
		if clients[index].Token = strings.TrimSpace(tokens[index]); !tokenPattern.MatchString(clients[index].Token) {
			return nil, fmt.Errorf("token %d is malformed, expected the one line that 'quorumcast console token create' prints", index+1)
		}
	}
	return clients, nil
}

// callFirstConsole returns the first successful answer to a POST request that changes nothing.
func callFirstConsole[Response any](ctx context.Context, clients []*console.Client, path string, request any) (response Response, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for result := range callConsoles[Response](ctx, clients, path, request) {
		if result.err == nil {
			return result.response, nil
		}
		err = errors.Join(err, result.err)
	}
	return response, err
}

type consoleResult[Response any] struct {
	url      string
	response Response
	err      error
}

// callConsoles posts request to all consoles at once, so that one that hangs delays no other. It yields the results as they arrive.
func callConsoles[Response any](ctx context.Context, clients []*console.Client, path string, request any) iter.Seq[consoleResult[Response]] {
	return func(yield func(consoleResult[Response]) bool) {
		results := make(chan consoleResult[Response], len(clients))
		for _, client := range clients {
			go func() {
				result := consoleResult[Response]{url: client.URL}
				result.err = wrapConsoleError(client, client.Call(ctx, http.MethodPost, path, request, &result.response))
				results <- result
			}()
		}
		for range clients {
			if !yield(<-results) {
				return
			}
		}
	}
}

// consoleError has a message of one line, since a console could otherwise print lines of its choice.
type consoleError struct {
	url   string
	cause error
}

func (e consoleError) Error() string {
	return fmt.Sprintf("console %s: %.1000s", e.url, display.EscapeMessage(strings.Join(strings.Fields(e.cause.Error()), " ")))
}

func (e consoleError) Unwrap() error { return e.cause }

func wrapConsoleError(client *console.Client, err error) error {
	if err == nil {
		return nil
	}
	return consoleError{client.URL, err}
}

// verifyOrderRecords returns those of a console's records that chain verifies, and the first failure.
func verifyOrderRecords(chain *record.Chain, records []string, now int64) (orders []*inforce.Order, failure error) {
	orders = make([]*inforce.Order, len(records))
	failures := parallel.TryEach(len(records), func(index int) error {
		file, err := record.ParseFile([]byte(records[index]))
		if err == nil {
			_, err = chain.VerifyOrderFile(file, nil)
		}
		if err == nil {
			orders[index] = inforce.NewOrder(record.OrderID(file.ID()), file.Header(), file.Payload(), now)
			orders[index].IsSealUnchecked = file.Generation() != chain.Generation()
		}
		return err
	})
	return slices.DeleteFunc(orders, func(order *inforce.Order) bool { return order == nil }), suggestNextStep(cmp.Or(failures...))
}

// fetchKnownOrders returns the verified orders that drafts must outrank, and the unverified console.KnownOrders.Versions.
func (o *consoleOptions) fetchKnownOrders(command *cobra.Command, chain *record.Chain, drafts []drafting.Draft) ([]*inforce.Order, map[string]int64, error) {
	if len(o.consoleURLs) == 0 {
		return nil, nil, nil
	}
	clients, err := o.newOperatorClients()
	if err != nil {
		return nil, nil, err
	}
	var request console.KnownOrdersRequest
	for _, draft := range drafts {
		request.Orders = append(request.Orders, console.OrderScope{Subject: draft.Subject, TargetGroups: draft.Targets})
	}
	known, err := callFirstConsole[console.KnownOrders](command.Context(), clients, "/v1/known-orders", request)
	if err != nil {
		return nil, nil, err
	}
	printConsoleWarnings(command.ErrOrStderr(), known.Warnings)
	orders, err := verifyOrderRecords(chain, known.Records, time.Now().UnixMilli())
	if err != nil {
		return nil, nil, fmt.Errorf("an order from the console: %w", err)
	}
	return orders, known.Versions, nil
}

// rowPattern matches up to 60 characters, and ends at a space if it can.
var rowPattern = regexp.MustCompile(`.{1,60}( |$)|.{60}`)

// printConsoleText marks every row of text, so that it cannot pass for the program's own output.
func printConsoleText(output io.Writer, label, text string) {
	for _, row := range rowPattern.FindAllString(display.Escape(text[:min(len(text), 2*console.MaxReasonSize)]), -1) {
		printField(output, label, "> %s", strings.TrimRight(row, " "))
		label = ""
	}
}

func printConsoleWarnings(output io.Writer, warnings []string) {
	for _, warning := range warnings[:min(len(warnings), 2*console.MaxWarningCount)] {
		printConsoleText(output, "WARNING", warning)
	}
}
