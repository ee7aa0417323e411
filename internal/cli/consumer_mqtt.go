package cli

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/url"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge/mqtt"
)

func newConsumerMQTTCommand() *cobra.Command {
	var flags consumerFlags
	var options mqtt.Options
	var brokerURL string
	command := &cobra.Command{
		Use:   "mqtt --data DIR --name NAME --broker mqtt://HOST[:PORT]",
		Short: "Forward each order to an MQTT 5 broker",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.IsHistorian {
				configureHistorian(command, &flags, &options)
			}
			if err := configureBroker(&options, brokerURL); err != nil {
				return err
			}
			flags.options.HasRetained = options.Retain
			flags.options.Display = !flags.options.AwaitsResult
			flags.setEquipment("mqtt", options.Address, options.TopicPrefix)
			return flags.runConsumer(command, func(ctx context.Context, consumer *client.Consumer, logger *slog.Logger) error {
				options.TopicPrefix, options.Logger = mqtt.ExpandTopicPrefix(options.TopicPrefix, flags.certificate.Name), logger
				options.ClientID = cmp.Or(options.ClientID, mqtt.DeriveClientID(options.TopicPrefix, flags.options.Subjects))
				if options.Raw && flags.options.AwaitsResult {
					logger.Warn("with --raw, only an MQTT 5 subscriber gets the ID, rank and fence that it needs to check and acknowledge an order")
				}
				return mqtt.Run(ctx, consumer, options)
			})
		},
	}
	flags.addTo(command)
	flags.addRepetitionFlags(command)
	set, credentials := command.Flags(), &options.Credentials
	addRequiredFlag(command, &brokerURL, "broker", "`URL` of the broker: mqtt://HOST[:PORT], or mqtts://HOST[:PORT] for TLS")
	set.StringVar(&options.TopicPrefix, "topic-prefix", "quorumcast/orders",
		"the topic is `PREFIX`/SUBJECT; each bridge of a broker needs its own, in which {device} is the device's name")
	set.BoolVar(&options.Raw, "raw", false, "send the payload alone instead of the order as JSON; only MQTT 5 subscribers then get its rank")
	set.BoolVar(&options.Retain, "retain", false, "make the broker retain the current setpoint of each subject")
	set.BoolVar(&flags.options.AwaitsResult, "awaits-result", true, "report an order that gets no result from a subscriber; turn it off for a display")
	set.StringVar(&options.ClientID, "client-id", "", "MQTT client identifier (default: derived from --topic-prefix and --subject)")
	set.StringVar(&credentials.Username, "username", "", "MQTT user name")
	set.StringVar(&credentials.PasswordPath, "password-file", "", "`FILE` that holds the MQTT password")
	set.StringVar(&credentials.AuthorityPath, "ca-file", "", "PEM `FILE` of trusted authorities, instead of the system's")
	set.StringVar(&credentials.CertificatePath, "cert-file", "", "PEM `FILE` of the client certificate and its intermediate authorities")
	set.StringVar(&credentials.KeyPath, "key-file", "", "PEM `FILE` of the unencrypted key of --cert-file")
	set.BoolVar(&options.IsHistorian, "all-targets", false,
		"for a historian: forward every order of the log, also those of other devices, below "+historyTopicPrefix+"; never for equipment")
	for _, name := range []string{"retain", "raw", "group", "awaits-result"} {
		command.MarkFlagsMutuallyExclusive("all-targets", name)
	}
	return command
}

// historyTopicPrefix keeps the orders of other devices from the subscribers that move equipment.
const historyTopicPrefix = "quorumcast/history"

// configureHistorian selects the options with which the consumer skips no order.
func configureHistorian(command *cobra.Command, flags *consumerFlags, options *mqtt.Options) {
	selection := &flags.options
	selection.AllTargets, selection.IncludeSuperseded, selection.IncludeExpired, selection.IncludeRecovered = true, true, true, true
	selection.AwaitsResult, flags.isOneShotRetried = false, true
	if !command.Flags().Changed("topic-prefix") {
		options.TopicPrefix = historyTopicPrefix
	}
}

// configureBroker sets options.Address and options.UsesTLS, and validates options.
func configureBroker(options *mqtt.Options, brokerURL string) error {
	defaultPorts := map[string]string{"mqtt": "1883", "mqtts": "8883"}
	broker, err := url.Parse(brokerURL)
	if err != nil || defaultPorts[broker.Scheme] == "" || broker.Hostname() == "" || broker.User != nil {
		return errors.New("--broker must be mqtt://HOST[:PORT] or mqtts://HOST[:PORT]; credentials go in --username and --password-file")
	}
	options.Address = net.JoinHostPort(broker.Hostname(), cmp.Or(broker.Port(), defaultPorts[broker.Scheme]))
	options.UsesTLS = broker.Scheme == "mqtts"
	switch credentials := options.Credentials; {
	case (credentials.CertificatePath == "") != (credentials.KeyPath == ""):
		return errors.New("--cert-file and --key-file need each other; they may name the same file")
	case credentials.AuthorityPath != "" && !options.UsesTLS:
		return errors.New("--ca-file needs a broker URL that starts with mqtts://")
	case credentials.CertificatePath != "" && !options.UsesTLS:
		return errors.New("--cert-file needs a broker URL that starts with mqtts://")
	}
	return options.Validate()
}
