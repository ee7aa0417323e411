package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// maxBundleRequestSize holds the largest bundle, with the targets of its header.
const maxBundleRequestSize = 257 << 20

func (s *server) serveBundle(writer http.ResponseWriter, request *http.Request) (any, error) {
	if request.ContentLength < 0 {
		return nil, client.NewError(client.CodeInvalidRequest, "the request needs a Content-Length")
	} else if request.ContentLength > maxBundleRequestSize {
		return nil, newTooLargeError(maxBundleRequestSize)
	}
	connection := getConnection(request)
	connection.requestWaitStart.Store(nil) // The wait for another bundle is not the client's.
	return s.peer.ApplyBundle(request.Context(), timeoutReader{progressReader{request.Body, connection}, http.NewResponseController(writer)})
}

// timeoutReader limits each read to largeRecordTimeout, so that a stopped courier does not delay the next.
type timeoutReader struct {
	io.Reader
	controller *http.ResponseController
}

func (r timeoutReader) Read(buffer []byte) (int, error) {
	if err := r.controller.SetReadDeadline(time.Now().Add(largeRecordTimeout)); err != nil {
		return 0, err
	}
	count, err := r.Reader.Read(buffer)
	if err == nil || errors.Is(err, io.EOF) { // After a timeout, the server must not wait for the rest either.
		err = cmp.Or(r.controller.SetReadDeadline(time.Time{}), err)
	}
	return count, err
}

// serveChainImport serves the courier of an earlier release, which then publishes the orders by itself.
func (s *server) serveChainImport(writer http.ResponseWriter, request *http.Request) (any, error) {
	imported, err := parseRecordBody(s, writer, request, func(content []byte) (imported chain.Import, err error) {
		body, bodyErr := decodeJSON[client.ChainImport](content)
		imported.Pages, imported.Amendments = slicesx.Map(body.Pages, func(page []byte) record.Page { return page }), body.Amendments
		imported.Chain, err = record.DecodeChain(body.Chain, nil)
		return imported, cmp.Or(bodyErr, err)
	})
	if err == nil {
		err = s.peer.ImportChain(request.Context(), &imported)
	}
	return s.peer.GetStatus(), err
}

func (s *server) serveCourierSignatures(writer http.ResponseWriter, request *http.Request) (any, error) {
	carried, err := parseRecordBody(s, writer, request, decodeJSON[client.CourierReceipt])
	if err != nil {
		return nil, err
	} else if err := s.surveys.SignForCourier(&carried); err != nil {
		return nil, client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	carried.Serial = s.peer.GetStatus().DeviceSerial
	return carried, nil
}

func (s *server) serveCourierReceipt(writer http.ResponseWriter, request *http.Request) (any, error) {
	carried, err := parseRecordBody(s, writer, request, decodeJSON[client.CourierReceipt])
	if err != nil {
		return nil, err
	}
	return s.surveys.SaveCarried(&carried)
}

func (s *server) serveOwnResults(_ http.ResponseWriter, request *http.Request) (any, error) {
	ids, err := s.readRecordIDs(request)
	return s.surveys.ListOwnResults(ids), err
}
