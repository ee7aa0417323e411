package store

import "syscall"

// errCorruptStructure reports inconsistent metadata of a file system.
const errCorruptStructure = syscall.EUCLEAN
