package process

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

func TestReturnToAFormerGroupIsALaterCertificate(t *testing.T) {
	t.Parallel()
	output := runManualScript(t, `
for name in ana raj wen enroll; do quorumcast key generate --no-passphrase --out $name; done
quorumcast genesis create --name Trial --threshold 2 --enrollment-key enroll.pub --out chain --admin ana=ana.pub --admin raj=raj.pub --admin wen=wen.pub
request=$(quorumcast device init --data intake | grep -oE "[0-9a-f]{64}:[0-9a-f]{64}" | head -n 1)
for group in north south north north; do
	quorumcast device enroll --chain chain --enrollment-key enroll --roster roster.csv --request $request --name intake --serial 1 --group $group \
		--bootstrap 127.0.0.1:9 --out enrollment
done
echo roster | quorumcast order create --chain chain --roster roster.csv --subject quorumcast/certificate --payload - --out order
quorumcast device install --data intake enrollment
echo CERTIFICATE; cat intake/device.cert
`)
	review, armored, _ := strings.Cut(output, "\nCERTIFICATE\n")
	if !strings.Contains(review, `groups: from ["south"] to ["north"]`) || strings.Contains(review, "NOT the roster's latest") {
		t.Errorf("the review does not show the return from south:\n%s", review)
	}
	certificate, err := record.ParseCertificate([]byte(armored))
	if requireSuccess(t, err); certificate.GetRevision() != 2 {
		t.Errorf("revision %d after two changes, expected 2", certificate.GetRevision())
	}
}
