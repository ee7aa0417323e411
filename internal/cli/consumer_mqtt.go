package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge/mqtt"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
)

// maxCredentialFileSize bounds a password file or a bundle of certificates.
const maxCredentialFileSize = 1 << 20

func newConsumerMQTTCommand() *cobra.Command {
	var flags consumerFlags
	var options mqtt.Options
	var brokerURL, passwordPath, authorityPath string
	command := &cobra.Command{
		Use:   "mqtt --data DIR --name NAME --broker mqtt://HOST[:PORT]",
		Short: "Forward each order to an MQTT 5 broker",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := configureBroker(&options, brokerURL, authorityPath); err != nil {
				return err
			}
			if passwordPath != "" {
				password, err := safefile.Read(passwordPath, maxCredentialFileSize)
				if err != nil {
					return err
				}
				options.Password = strings.TrimRight(string(password), "\r\n")
			}
			return flags.runConsumer(command, func(ctx context.Context, consumer *client.Consumer, logger *slog.Logger) error {
				options.Peer, options.Logger = client.New(flags.dataDirectory), logger
				options.ConsumerID = mqtt.DeriveClientID(flags.certificate.DeviceKey[:], flags.name)
				options.ClientID = cmp.Or(options.ClientID, options.ConsumerID)
				return mqtt.Run(ctx, consumer, options)
			})
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&brokerURL, "broker", "", "`URL` of the broker: mqtt://HOST[:PORT], or mqtts://HOST[:PORT] for TLS")
	requireFlags(command, "broker")
	command.Flags().StringVar(&options.TopicPrefix, "topic-prefix", "quorumcast/orders", "the topic is `PREFIX`/SUBJECT")
	command.Flags().BoolVar(&options.Raw, "raw", false, "send the payload alone instead of the order as JSON")
	command.Flags().BoolVar(&options.Retain, "retain", false, "make the broker retain the current order of each subject")
	command.Flags().BoolVar(&flags.options.AwaitsResult, "awaits-result", true, "count an order as applied only after the subscriber's result; turn it off for a display")
	command.Flags().StringVar(&options.ClientID, "client-id", "", "MQTT client identifier (default: derived from the device key and --name)")
	command.Flags().StringVar(&options.Username, "username", "", "MQTT user name")
	command.Flags().StringVar(&passwordPath, "password-file", "", "`FILE` that holds the MQTT password")
	command.Flags().StringVar(&authorityPath, "ca-file", "", "PEM `FILE` of trusted authorities, instead of the system's")
	return command
}

// configureBroker sets options.Address and options.TLS.
func configureBroker(options *mqtt.Options, brokerURL, authorityPath string) error {
	defaultPorts := map[string]string{"mqtt": "1883", "mqtts": "8883"}
	broker, err := url.Parse(brokerURL)
	if err != nil || defaultPorts[broker.Scheme] == "" || broker.Hostname() == "" || broker.User != nil {
		return errors.New("--broker must be mqtt://HOST[:PORT] or mqtts://HOST[:PORT]; credentials go in --username and --password-file")
	}
	options.Address = net.JoinHostPort(broker.Hostname(), cmp.Or(broker.Port(), defaultPorts[broker.Scheme]))
	if broker.Scheme == "mqtts" {
		options.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	if authorityPath == "" {
		return nil
	} else if options.TLS == nil {
		return errors.New("--ca-file needs a broker URL that starts with mqtts://")
	}
	authorities, err := safefile.Read(authorityPath, maxCredentialFileSize)
	if err != nil {
		return err
	}
	if options.TLS.RootCAs = x509.NewCertPool(); !options.TLS.RootCAs.AppendCertsFromPEM(authorities) {
		return fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	return nil
}
