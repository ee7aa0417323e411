package process

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// floodNightSetup starts the network that the procedure assumes. Each handler appends its payloads to a file.
const floodNightSetup = `
for name in ana raj wen enroll; do quorumcast key generate --no-passphrase --out $name; done
quorumcast genesis create --name basin --threshold 3 --enrollment-key enroll.pub --out chain --admin ana=ana.pub --admin raj=raj.pub --admin wen=wen.pub
start_peer() {
	quorumcast device enroll --chain chain --enrollment-key enroll --roster roster.csv --bootstrap 127.0.0.1:7450 --name $1 --data $1 --serial $2 $4
	quorumcast run --data $1 --listen $3 2> $1.log &
	until quorumcast status --data $1 &> /dev/null; do sleep 0.05; done
}
start_peer control-room 1 127.0.0.1:7450 --operator
for serial in 14 15; do
	start_peer intake-$serial $serial 127.0.0.1:0 --group=intakes
	quorumcast consumer exec --data intake-$serial --name gate -- sh -c "{ cat; echo; } >> applied-$serial" &
done
for name in control-room intake-14 intake-15; do
	until quorumcast status --data $name --json | grep -q '"synchronized": true'; do sleep 0.05; done
done
`

// runFloodNight runs the script that buildSteps makes of the procedure's commands, and checks what the stations applied.
func runFloodNight(t *testing.T, buildSteps func(withConsole, withFiles []string) string) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/procedures.md")
	requireSuccess(t, err)
	_, section, _ := strings.Cut(string(page), "## Flood night")
	section, _, _ = strings.Cut(section, "\n## ")
	withConsole, withFiles, _ := strings.Cut(section, "### Without a console")
	output := runManualScript(t, floodNightSetup+"cat > flood.csv <<'END'\n"+listCodeBlocks(section, "csv")[0]+"END\n"+
		buildSteps(listCodeBlocks(withConsole, "sh"), listCodeBlocks(withFiles, "sh"))+
		"for serial in 14 15; do echo \"intake-$serial: $(sort applied-$serial | paste -s -d ,)\"; done\n")
	if expected := "intake-14: close,sound\nintake-15: open 25%,sound\n"; !strings.Contains(output, expected) {
		t.Errorf("output lacks %q:\n%s", expected, output)
	}
}

func TestFloodNightProcedureWorks(t *testing.T) {
	runFloodNight(t, func(steps, _ []string) string {
		replacer := strings.NewReplacer("https://console.example:8470", "$url", "--key ana", "--key $name", "\n", "")
		return `quorumcast console --data control-room --roster roster.csv --listen 127.0.0.1:0 > console.log &
quorumcast console token create --data control-room desk-1 > desk-1.token
until url=$(grep -o 'http://[^ ]*' console.log); do sleep 0.05; done
for name in ana raj wen; do
	{ until grep -qs 'PROPOSAL 1' $name.log; do sleep 0.05; done; echo 'sign 1'; } | ` + replacer.Replace(steps[0]) + ` > $name.log &
done
` + replacer.Replace(steps[1]) + `
until [ "$(cat applied-14 applied-15 2> /dev/null | wc -l)" = 4 ]; do sleep 0.05; done
`
	})
}

func TestFloodNightProcedureWorksWithoutAConsole(t *testing.T) {
	runFloodNight(t, func(_, steps []string) string {
		return steps[0] + "for name in ana raj wen; do cp flood.txt flood-$name.txt; done\n" +
			"quorumcast() { command quorumcast \"$@\" <<< y; }\n" + strings.Join(steps[1:], "")
	})
}

func listCodeBlocks(page, language string) (blocks []string) {
	for _, match := range regexp.MustCompile("(?ms)^```"+language+"\n(.*?)^```").FindAllStringSubmatch(page, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}
