package api

import (
	"net/http"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/record"
)

func (s *server) serveChainImport(writer http.ResponseWriter, request *http.Request) error {
	var imported chain.Import
	if err := s.parseRecordBody(writer, request, func(content []byte) (err error) {
		var body client.ChainImport
		if err := decodeJSON(content, &body); err != nil {
			return err
		}
		for _, page := range body.Pages {
			imported.Pages = append(imported.Pages, page)
		}
		imported.Amendments = body.Amendments
		imported.Chain, err = record.DecodeChain(body.Chain, nil)
		return err
	}); err != nil {
		return err
	} else if err := s.peer.ImportChain(request.Context(), &imported); err != nil {
		return err
	}
	return s.serveStatus(writer, request)
}

func (s *server) serveCourierSignatures(writer http.ResponseWriter, request *http.Request) error {
	var carried client.CourierReceipt
	if err := s.parseRecordBody(writer, request, func(content []byte) error { return decodeJSON(content, &carried) }); err != nil {
		return err
	} else if err := s.surveys.SignForCourier(&carried); err != nil {
		return client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	carried.Serial = s.peer.GetStatus().DeviceSerial
	return writeJSON(writer, http.StatusOK, carried)
}

func (s *server) serveCourierReceipt(writer http.ResponseWriter, request *http.Request) error {
	var carried client.CourierReceipt
	if err := s.parseRecordBody(writer, request, func(content []byte) error { return decodeJSON(content, &carried) }); err != nil {
		return err
	}
	asOf, err := s.surveys.SaveCarried(&carried)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, asOf)
}

func (s *server) serveOwnResults(writer http.ResponseWriter, request *http.Request) error {
	ids, err := s.readRecordIDs(request)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, s.surveys.ListOwnResults(ids))
}
