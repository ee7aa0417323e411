package cli

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestConsolesDraftMustBeTheRequestedOrder(t *testing.T) {
	header := record.Header{Subject: "gate", IssuedAt: credentials.Epoch, TargetGroups: []string{"North", record.FormatDeviceTarget("gate, east")}}
	slices.Sort(header.TargetGroups)
	document := record.NewDocument(credentials.New(1).SignOrder(header, []byte("open")).File)
	for name, change := range map[string]func(*console.OrderRequest){
		"":        func(*console.OrderRequest) {},
		"subject": func(request *console.OrderRequest) { request.Subject = "pump" },
		"payload": func(request *console.OrderRequest) { request.Payload = "close" },
		"targets": func(request *console.OrderRequest) { request.Groups = []string{"*"} },
		"kind":    func(request *console.OrderRequest) { request.OneShot = true },
		"expiry":  func(request *console.OrderRequest) { request.Expires = "30m" },
	} {
		request := console.OrderRequest{Subject: "gate", Payload: "open", Groups: []string{"north"}, Devices: []string{"Gate, East"}}
		change(&request)
		if err := compareDraft(document, &request); (err == nil) != (name == "") {
			t.Errorf("changed field %q: error %v", name, err)
		}
	}
}

func TestConsolesDraftMayHaveAnotherNormalFormOfAGroup(t *testing.T) {
	header := record.Header{Subject: "gate", IssuedAt: credentials.Epoch, TargetGroups: []string{"S\u00fcd"}}
	document := record.NewDocument(credentials.New(1).SignOrder(header, []byte("open")).File)
	if err := compareDraft(document, &console.OrderRequest{Subject: "gate", Payload: "open", Groups: []string{"Su\u0308d"}}); err != nil {
		t.Error(err)
	}
}
