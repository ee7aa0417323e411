//go:build !unix

package ownership

func inheritFromParent(string) {}
