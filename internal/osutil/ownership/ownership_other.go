//go:build !unix

package ownership

import (
	"io/fs"
	"os"
)

func copyOwner(*os.File, fs.FileInfo) {}

func inheritFromParent(string) {}
