package modbus

// discardInput closes the serial line, since its handle is the library's and no second one can be opened.
func (c *connection) discardInput() { c.closeClient() }
