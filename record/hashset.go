package record

// hashSet is an immutable set of uniformly distributed values: a digital search tree whose insertion
// copies only one path. Chains that share a prefix therefore share their sets without locking.
// The nil pointer is the empty set.
type hashSet struct {
	value    [32]byte
	children [2]*hashSet
}

func getBit(value *[32]byte, index int) byte { return value[index/8] >> (index % 8) & 1 }

func (s *hashSet) contains(value [32]byte) bool {
	for depth := 0; s != nil; depth++ {
		if s.value == value {
			return true
		}
		s = s.children[getBit(&value, depth)]
	}
	return false
}

// insert returns a set that also holds value. depth is 0 at the root.
func (s *hashSet) insert(value [32]byte, depth int) *hashSet {
	if s == nil {
		return &hashSet{value: value}
	}
	if s.value == value {
		return s
	}
	copied, side := *s, getBit(&value, depth)
	copied.children[side] = s.children[side].insert(value, depth+1)
	return &copied
}
