package console

import (
	"os"
	"sync"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
	"marrowbasin.example/quorumcast/record"
)

// mapFile is the last valid content of Options.MapPath.
type mapFile struct {
	mutex   sync.Mutex
	content *pointmap.Map
	// loaded describes the file from which content is.
	loaded os.FileInfo
}

// reload keeps the content if path is empty, or if its file is unchanged or invalid. It requires m.mutex while the server runs.
func (m *mapFile) reload(path string) error {
	file, _ := os.Stat(path) // pointmap.Load reports the failure.
	if path == "" || os.SameFile(file, m.loaded) && file.Size() == m.loaded.Size() && file.ModTime().Equal(m.loaded.ModTime()) {
		return nil
	}
	content, err := pointmap.Load(path)
	if err == nil {
		m.content, m.loaded = content, file
	}
	return err
}

// checkPayloads is pointmap.Map.CheckOrders. A mistake in an edited map is only a warning, so that it stops no urgent order.
func (s *Server) checkPayloads(document *record.Document, getLocation func(index int) string) (warnings []string, err error) {
	s.pointMap.mutex.Lock()
	defer s.pointMap.mutex.Unlock()
	if err := s.pointMap.reload(s.options.MapPath); err != nil {
		warnings = append(warnings, "the payloads were checked against an earlier map: "+err.Error())
	}
	warning, err := s.pointMap.content.CheckOrders(document.Files(), s.options.GetRoster(), getLocation)
	if warning != "" {
		warnings = append(warnings, warning)
	}
	return warnings, err
}
