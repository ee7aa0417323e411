// Package loopback separates groups of local peers that run at the same time.
package loopback

import (
	"crypto/sha256"
	"fmt"
	"runtime"
)

// SelectAddress returns a loopback host that is derived from groupName, with port 0. Another group's socket then
// cannot take the port of a stopped peer. Only Linux routes all of 127.0.0.0/8, so other systems get 127.0.0.1.
func SelectAddress(groupName string) string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1:0"
	}
	digest := sha256.Sum256([]byte(groupName))
	return fmt.Sprintf("127.%d.%d.%d:0", 1+digest[0]%254, digest[1], digest[2])
}
