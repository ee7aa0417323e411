# No setpoint reached a server that closes the connection after each reply

**Found by** an independent tester (a model) who compared the code with the Modbus specifications.

**Symptom.** Every write went into the closed connection.

**Cause.** The read before it was taken as proof that the connection lasts.

**Fix.** On a connection with only one reply, the read is repeated. If that finds it closed, the write gets a new one. A new connection for every write would fail at PLCs that allow only one.

**Test.** `TestWriteGetsANewConnectionIfTheServerClosesAfterEachReply`.

**Cost.** One more read before the first write of a connection, and 1 ms before each write.
