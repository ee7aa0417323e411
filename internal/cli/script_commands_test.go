package cli

import (
	"bytes"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"marrowbasin.example/quorumcast/record"
)

const (
	scriptWaitTimeout  = 60 * time.Second
	scriptPollInterval = 50 * time.Millisecond
)

// scriptCommands are the commands that scripts may use besides the standard ones.
var scriptCommands = map[string]func(script *testscript.TestScript, isNegated bool, arguments []string){
	// create-network writes the keys ana, raj, wen, zoe, kim and enroll, and the 3-of-5 chain "chain".
	"create-network": func(script *testscript.TestScript, _ bool, _ []string) {
		arguments := []string{"genesis", "create", "--name", "Marrow Basin", "--threshold", "3", "--enrollment-key", "enroll.pub", "--out", "chain"}
		names := []string{"ana", "raj", "wen", "zoe", "kim"}
		generateKeys(script, false, append(names, "enroll"))
		for _, name := range names {
			arguments = append(arguments, "--admin", name+"="+name+".pub")
		}
		script.Check(script.Exec("quorumcast", arguments...))
	},
	// generate-keys NAME... writes unencrypted key pairs.
	"generate-keys": generateKeys,
	// enroll NAME... creates data directories, with the serial numbers that end their names.
	"enroll": func(script *testscript.TestScript, _ bool, names []string) {
		for _, name := range names {
			script.Check(script.Exec("quorumcast", "device", "enroll", "--chain", "chain", "--enrollment-key", "enroll", "--roster", "roster.csv",
				"--name", name, "--serial", name[strings.LastIndex(name, "-")+1:], "--data", name))
		}
	},
	// sign-order RECORD KEY... drafts an order whose subject is RECORD, and signs it against the chain "chain".
	"sign-order": func(script *testscript.TestScript, _ bool, arguments []string) {
		script.Check(script.Exec("quorumcast", "order", "create", "--chain", "chain", "--subject", arguments[0], "--payload", "enroll.pub", "--out", arguments[0]))
		signRecord(script, false, arguments)
	},
	// sign-with RECORD KEY... signs against the chain "chain".
	"sign-with": signRecord,
	// write-bytes FILE GO_STRING [COUNT] writes the unquoted string COUNT times.
	"write-bytes": func(script *testscript.TestScript, _ bool, arguments []string) {
		text, err := strconv.Unquote(`"` + arguments[1] + `"`)
		script.Check(err)
		count := 1
		if len(arguments) > 2 {
			count, err = strconv.Atoi(arguments[2])
			script.Check(err)
		}
		script.Check(os.WriteFile(script.MkAbs(arguments[0]), []byte(strings.Repeat(text, count)), 0o600))
	},
	// set-time VARIABLE DURATION sets VARIABLE to the RFC 3339 time at that offset from now.
	"set-time": func(script *testscript.TestScript, _ bool, arguments []string) {
		offset, err := time.ParseDuration(arguments[1])
		script.Check(err)
		script.Setenv(arguments[0], time.Now().Add(offset).Format(time.RFC3339))
	},
	// publish-signed DIR RECORD signs with ana, raj and wen, and publishes at that one peer.
	"publish-signed": func(script *testscript.TestScript, _ bool, arguments []string) {
		signRecord(script, false, []string{arguments[1], "ana", "raj", "wen"})
		script.Check(script.Exec("quorumcast", "publish", "--local", "--data", arguments[0], arguments[1]))
	},
	// tamper RECORD OLD NEW changes signed bytes, and keeps the signatures and a valid armor checksum.
	"tamper": func(script *testscript.TestScript, _ bool, arguments []string) {
		document, err := readDocument(script.MkAbs(arguments[0]))
		script.Check(err)
		for _, file := range document.Files() {
			changed, err := record.DecodeFile(bytes.Replace(file.Encode(), []byte(arguments[1]), []byte(arguments[2]), 1))
			script.Check(err)
			*file = *changed
		}
		script.Check(os.WriteFile(document.path, document.Armor(), 0o600))
	},
	// capture VARIABLE FILE PATTERN sets VARIABLE to the first group of PATTERN in FILE or stdout.
	"capture": func(script *testscript.TestScript, _ bool, arguments []string) {
		match := regexp.MustCompile("(?m)" + arguments[2]).FindStringSubmatch(script.ReadFile(arguments[1]))
		if match == nil {
			script.Fatalf("no match for %q in %s", arguments[2], arguments[1])
		}
		script.Setenv(arguments[0], match[1])
	},
	// wait-for PATTERN PROGRAM ARGUMENT... repeats PROGRAM until it succeeds and its output matches PATTERN.
	// Negated, it waits for a failure whose standard error matches.
	"wait-for": func(script *testscript.TestScript, isNegated bool, arguments []string) {
		pattern, deadline := regexp.MustCompile("(?m)"+arguments[0]), time.Now().Add(scriptWaitTimeout)
		stream := map[bool]string{false: "stdout", true: "stderr"}[isNegated]
		for (script.Exec(arguments[1], arguments[2:]...) != nil) != isNegated || !pattern.MatchString(script.ReadFile(stream)) {
			if time.Now().After(deadline) {
				script.Fatalf("no match for %q after %s", arguments[0], scriptWaitTimeout)
			}
			time.Sleep(scriptPollInterval)
		}
	},
}

func generateKeys(script *testscript.TestScript, _ bool, names []string) {
	for _, name := range names {
		script.Check(script.Exec("quorumcast", "key", "generate", "--no-passphrase", "--out", name))
	}
}

func signRecord(script *testscript.TestScript, _ bool, arguments []string) {
	for _, key := range arguments[1:] {
		script.Check(script.Exec("quorumcast", "sign", "--chain", "chain", "--key", key, "--yes", arguments[0]))
	}
}
