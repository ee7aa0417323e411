package tunnel

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/coder/websocket"

	"marrowbasin.example/quorumcast/internal/protocol/route"
)

// NewTLSConfig returns the configuration of a listener. It reads the PEM files at each handshake, so a renewal needs no
// restart. With empty paths, it creates a self-signed certificate.
func NewTLSConfig(certificatePath, keyPath string) (*tls.Config, error) {
	config := &tls.Config{CurvePreferences: curves, SessionTicketsDisabled: true}
	if certificatePath != "" {
		config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
			return &certificate, err
		}
		_, err := config.GetCertificate(nil)
		return config, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	// A station's clock may be wrong. RFC 5280 reserves this end for certificates that do not expire.
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "quorumcast"}, NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}
	return config, err
}

// Listen binds a TCP address for Serve.
func Listen(ctx context.Context, address string, config *tls.Config) (net.Listener, error) {
	listenConfig := net.ListenConfig{KeepAlive: -1, Control: tuneSocket}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return tls.NewListener(&limitedListener{Listener: listener, origin: time.Now(), admission: route.NewAdmission(1)}, config), nil
}

// Serve accepts the connections that name udpPort, until ctx ends. They end with ctx too.
func Serve(ctx context.Context, listener net.Listener, udpPort uint16, handler Handler) error {
	server := &http.Server{
		Handler: newUpgrader(ctx, udpPort, handler), ErrorLog: log.New(io.Discard, "", 0), // Scanners fail many handshakes.
		MaxHeaderBytes: maxHeaderSize, ReadTimeout: route.HandshakeTimeout, WriteTimeout: route.HandshakeTimeout,
	}
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	return server.Serve(listener)
}

func newUpgrader(ctx context.Context, udpPort uint16, handler Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		from, err := netip.ParseAddrPort(request.RemoteAddr)
		token, indexText, _ := strings.Cut(cmp.Or(request.Header.Get(connectionHeader), " 0"), " ")
		index, indexErr := strconv.ParseUint(indexText, 10, 8)
		if err != nil || indexErr != nil || index > route.MaxConnectionIndex || len(token) > maxTokenSize || request.URL.Path != fmt.Sprint(pathPrefix, udpPort) {
			http.NotFound(writer, request)
			return
		}
		socket, err := websocket.Accept(writer, request, nil)
		if err != nil { // Accept has answered.
			return
		}
		id := route.ConnectionID{Address: netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), Index: int(index)}
		c := New(ctx, id, strings.Clone(token))
		c.IsInbound = true
		handler.HandleClosed(c, c.run(socket, handler))
	}
}

// limitedListener closes the connections that exceed the rates, before any TLS work.
type limitedListener struct {
	net.Listener
	origin    time.Time
	admission route.Admission
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || l.admission.Admit(time.Since(l.origin), connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()) {
			return connection, err
		}
		_ = connection.Close()
	}
}
