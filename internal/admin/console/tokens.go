package console

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/osutil/ownership"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// Each token has a file whose name is its hash. The console reads it for every request, so a revocation applies at once.
const (
	tokenDirectoryName = "tokens"
	tokenFileSuffix    = ".json"
	// revokedFileSuffix follows the name of a revoked token's file. That file stays, and outweighs a restored copy of the token.
	revokedFileSuffix  = ".revoked"
	maxTokenFileSize   = 1024
	stateDirectoryMode = 0o700
	stateFileMode      = 0o600
)

// Token describes an operator's or a viewer's credential.
type Token struct {
	Caller
	CreatedAt client.Timestamp `json:"created_at"`
	path      string
}

func getTokenPath(stateDirectory, secret string) string {
	return filepath.Join(stateDirectory, tokenDirectoryName, fmt.Sprintf("%x%s", sha256.Sum256([]byte(secret)), tokenFileSuffix))
}

// readToken returns fs.ErrNotExist for a revoked token.
func readToken(path string) (Token, error) {
	if _, err := os.Lstat(path + revokedFileSuffix); !errors.Is(err, fs.ErrNotExist) {
		return Token{}, cmp.Or(err, fs.ErrNotExist)
	}
	return safefile.Parse(path, maxTokenFileSize, func(content []byte) (token Token, err error) {
		err, token.path = json.Unmarshal(content, &token), path
		return token, err
	})
}

// CreateToken returns the secret of a new token with RoleViewer or RoleOperator. Only its hash is saved.
func CreateToken(stateDirectory, name string, role Role) (secret string, err error) {
	if name == "" || len(name) > record.MaxNameSize || display.Escape(name) != name || strings.Contains(name, " ") {
		return "", fmt.Errorf("the token's name is %q, expected 1 to %d bytes of visible characters without spaces", name, record.MaxNameSize)
	}
	tokens, err := ListTokens(stateDirectory)
	if err != nil {
		return "", err
	} else if slices.ContainsFunc(tokens, func(token Token) bool { return token.Name == name }) {
		return "", fmt.Errorf("%s already has a token; revoke it first", name)
	}
	secret = rand.Text()
	path := getTokenPath(stateDirectory, secret)
	if err := safefile.MakeDirectory(filepath.Dir(path), stateDirectoryMode); err != nil {
		return "", err
	}
	content, _ := json.Marshal(Token{Caller: Caller{name, role}, CreatedAt: getTimestamp()}) // Strings and a time always encode.
	err = safefile.Create(path, content, stateFileMode)
	for _, created := range []string{stateDirectory, filepath.Dir(path), path} {
		ownership.InheritFromParent(created)
	}
	return secret, err
}

// ListTokens returns the tokens by name.
func ListTokens(stateDirectory string) (tokens []Token, err error) {
	directory := filepath.Join(stateDirectory, tokenDirectoryName)
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), tokenFileSuffix) {
			if token, readErr := readToken(filepath.Join(directory, entry.Name())); !errors.Is(readErr, fs.ErrNotExist) {
				tokens, err = append(tokens, token), errors.Join(err, readErr)
			}
		}
	}
	slices.SortFunc(tokens, func(a, b Token) int { return strings.Compare(a.Name, b.Name) })
	return tokens, err
}

// RevokeToken durably revokes the token of name, also if other tokens are unreadable.
func RevokeToken(stateDirectory, name string) error {
	tokens, err := ListTokens(stateDirectory)
	tokens = slices.DeleteFunc(tokens, func(token Token) bool { return token.Name != name || token.path == "" })
	if len(tokens) == 0 {
		return errors.Join(fmt.Errorf("no token has the name %q; see 'quorumcast console token list'", name), err)
	}
	for _, token := range tokens {
		if err := os.Rename(token.path, token.path+revokedFileSuffix); err != nil {
			return err
		}
	}
	return safefile.SyncDirectory(filepath.Dir(tokens[0].path))
}

func getTimestamp() client.Timestamp { return client.NewTimestamp(time.Now().UnixMilli()) }
