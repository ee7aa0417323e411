package daemon

import (
	"net/netip"
	"path/filepath"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestLoopbackLimitsTheAddressesOfTunnels(t *testing.T) {
	for _, test := range []struct {
		listensOnLoopback bool
		port              uint16
		address           string
		isAllowed         bool
	}{
		{false, 443, "192.0.2.1:7450", true},
		{false, 443, "127.0.0.1:7450", false},
		{false, 443, "169.254.0.1:7450", false},
		{true, 443, "127.0.0.1:7450", false},
		{true, 8443, "127.0.0.1:7450", true},
		{true, 8443, "192.0.2.1:7450", false},
	} {
		p := paths{daemon: new(Daemon), dialsTunnels: true, listensOnLoopback: test.listensOnLoopback}
		p.daemon.options.Config.Tunnel.Port = test.port
		if isAllowed := p.canDial(netip.MustParseAddrPort(test.address)); isAllowed != test.isAllowed {
			t.Errorf("%+v: canDial is %t", test, isAllowed)
		}
	}
}

func TestUnreadableTLSFilesAreReportedAndPreventNoStart(t *testing.T) {
	t.Parallel()
	p, directory := enrollPeer(t, 1), t.TempDir()
	p.Config.Tunnel.Listen = "127.0.0.1:0"
	p.Config.Tunnel.CertificateFile, p.Config.Tunnel.KeyFile = filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key")
	if status := p.start().GetStatus(); !hasProblem(status, client.ProblemListenFailed) {
		t.Errorf("problems %+v, expected %s", status.Problems, client.ProblemListenFailed)
	}
}
