package tunnel

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"os"
	"strings"
)

// errInvalidProxy omits the variable's value, which may hold a password.
var errInvalidProxy = errors.New("HTTPS_PROXY is not a URL of the form http://USER:PASSWORD@HOST:PORT; " +
	"percent-encode the characters # ? / @ % in USER and PASSWORD, and double each % in a systemd unit")

// HasProxy reports whether the environment names a proxy for tunnels to hostPort.
func HasProxy(hostPort string) bool {
	proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: hostPort}})
	return proxy != nil
}

// CheckProxyVariable returns an error for a value that package http would ignore, or from which it would take a wrong host.
func CheckProxyVariable() error {
	value := cmp.Or(os.Getenv("HTTPS_PROXY"), os.Getenv("https_proxy"))
	if value == "" {
		return nil
	} else if !strings.Contains(value, "://") {
		value = "http://" + value
	}
	proxy, err := url.Parse(value)
	if err != nil || proxy.Hostname() == "" || strings.Contains(proxy.Path+proxy.RawQuery+proxy.Fragment, "@") {
		return errInvalidProxy
	}
	return nil
}
