package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// Names in the directory that ExportSignatures writes.
const (
	StatementName      = "statement"
	AllowedSignersName = "allowed_signers"
	SignatureSuffix    = ".sig"
)

const (
	fileMode      = 0o644
	directoryMode = 0o755
)

// unsafePrincipalCharacters have a meaning in a path, a shell or an OpenSSH pattern.
var unsafePrincipalCharacters = regexp.MustCompile(`[^A-Za-z0-9_]+`)

// ExportSignatures writes what ssh-keygen -Y verify needs into a new directory:
// the statement, an allowed-signers file, and PRINCIPAL.sig for each valid
// signature of an administrator. It returns the principals.
func ExportSignatures(directory string, chain *record.Chain, file *record.File) (principals []string, err error) {
	quorums, err := chain.ListQuorums(file)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, directoryMode); err != nil {
		return nil, err
	}
	signatures := map[record.PublicKey]record.Signature{}
	for _, signature := range file.Signatures() {
		signatures[signature.Key] = signature
	}
	contents := map[string][]byte{StatementName: file.Statement()}
	for _, quorum := range quorums {
		for index, administrator := range quorum.Signed {
			// The index keeps principals distinct when names differ only in replaced characters.
			principal := fmt.Sprintf("generation%d-%d-%s", quorum.Generation, index+1, unsafePrincipalCharacters.ReplaceAllString(administrator.Name, "_"))
			principals = append(principals, principal)
			contents[principal+SignatureSuffix] = signatures[administrator.Key].Armor(file.Type())
			contents[AllowedSignersName] = fmt.Appendf(contents[AllowedSignersName], "%s namespaces=%q %s\n", principal, file.Type().Namespace(), administrator.Key)
		}
	}
	for name, content := range contents {
		if err := safefile.Create(filepath.Join(directory, name), content, fileMode); err != nil {
			return nil, err
		}
	}
	return principals, nil
}
