package api

import (
	"cmp"
	"net/http"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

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
