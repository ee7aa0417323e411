package link

import "slices"

// minIndexedFrameCount is the number of frames from which a search by key builds sender.framesByKey. Most links never
// have so many, and so need no memory for it.
const minIndexedFrameCount = 32

// visitFramesOfKey visits at least the unfinished frames with the given Message.Key. visit may finish them.
func (l *Link) visitFramesOfKey(key uint64, visit func(*frame)) {
	s := &l.sender
	if s.framesByKey != nil && key != 0 {
		for _, f := range slices.Clone(s.framesByKey[key]) {
			visit(f)
		}
		return
	}
	frameCount := 0
	l.visitFrames(func(f *frame) {
		frameCount++
		visit(f)
	})
	if frameCount >= minIndexedFrameCount && key != 0 {
		s.framesByKey = make(map[uint64][]*frame)
		l.visitFrames(s.indexFrame)
	}
}

func (s *sender) indexFrame(f *frame) {
	if s.framesByKey != nil && f.key != 0 && !f.finished && !slices.Contains(s.framesByKey[f.key], f) {
		s.framesByKey[f.key] = append(s.framesByKey[f.key], f)
	}
}

// unindexFrame frees the index with its last frame, unless a search would still have to pass many packets.
func (s *sender) unindexFrame(f *frame) {
	if s.framesByKey == nil {
		return
	}
	if others := slices.DeleteFunc(s.framesByKey[f.key], func(other *frame) bool { return other == f }); len(others) > 0 {
		s.framesByKey[f.key] = others
	} else if delete(s.framesByKey, f.key); len(s.framesByKey) == 0 && len(s.packets) <= 1 {
		s.framesByKey = nil
	}
}
