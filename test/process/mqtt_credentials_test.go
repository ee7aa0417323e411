package process

import (
	"fmt"
	"os"
	"testing"
)

func TestMQTTBridgeNamesEachMissingCredential(t *testing.T) {
	t.Parallel()
	certificatePath, keyPath := writeLoopbackCertificate(t)
	accountsPath := writeTemporaryFile(t, "")
	runProgram(t, requireProgram(t, "mosquitto_passwd"), "-b", accountsPath, "bridge", "test password")
	b := newBroker(t, fmt.Sprintf("certfile %s\nkeyfile %s\ncafile %[1]s\nrequire_certificate true\npassword_file %[3]s", certificatePath, keyPath, accountsPath)).start()
	c := startCluster(t, 1)
	c.publishCurrentSetpoint("intake/14", "close")
	arguments := []string{"--broker", "mqtts://127.0.0.1:" + b.port, "--username", "bridge"}
	for _, attempt := range []struct {
		expectedOutput string
		arguments      []string
	}{
		{"failed to verify certificate", nil},
		{"certificate required", []string{"--ca-file", certificatePath}},
		{"--cert-file and --key-file need each other", []string{"--cert-file", certificatePath}},
		{"load client certificate", []string{"--key-file", certificatePath}},
		{"Not authorized", []string{"--key-file", keyPath}},
		{"connected to broker", []string{"--password-file", writeTemporaryFile(t, "test password\r\n")}},
	} {
		arguments = addDefaultFlags(attempt.arguments, arguments...)
		c.startConsumer("mqtt", append(arguments, "--retain")...).waitForOutput(attempt.expectedOutput)
	}
	b.waitForOutput("'quorumcast/orders/intake/14'")
}

func TestMQTTBridgeReadsRenewedCredentials(t *testing.T) {
	t.Parallel()
	certificatePath, keyPath, accountsPath, passwordPath := writeTemporaryFile(t, ""), writeTemporaryFile(t, ""), writeTemporaryFile(t, ""), writeTemporaryFile(t, "")
	b := newBroker(t, fmt.Sprintf("certfile %s\nkeyfile %s\ncafile %[1]s\nrequire_certificate true\npassword_file %[3]s", certificatePath, keyPath, accountsPath))
	c := startCluster(t, 1)
	c.publishCurrentSetpoint("intake/14", "close")
	for index, password := range []string{"first", "second"} {
		newCertificatePath, newKeyPath := writeLoopbackCertificate(t)
		for newPath, path := range map[string]string{newCertificatePath: certificatePath, newKeyPath: keyPath, writeTemporaryFile(t, password): passwordPath} {
			requireSuccess(t, os.Rename(newPath, path))
		}
		runProgram(t, requireProgram(t, "mosquitto_passwd"), "-b", accountsPath, "bridge", password)
		if b.start(); index == 0 {
			c.startConsumer("mqtt", "--broker", "mqtts://127.0.0.1:"+b.port, "--retain", "--username", "bridge", "--password-file", passwordPath,
				"--ca-file", certificatePath, "--cert-file", certificatePath, "--key-file", keyPath)
		}
		b.waitForOutput("'quorumcast/orders/intake/14'")
		b.kill()
	}
}
