package record

import "marrowbasin.example/quorumcast/internal/slicesx"

// ListNames returns the name of each of administrators. The result is never nil.
func ListNames(administrators []Administrator) []string {
	return slicesx.Map(administrators, func(administrator Administrator) string { return administrator.Name })
}
