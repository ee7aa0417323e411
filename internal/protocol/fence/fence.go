// Package fence follows a device's starts and discontinuities.
package fence
