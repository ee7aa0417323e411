# Six windows of the page blocked each other

**Found by** an independent tester (a model).

**Symptom.** Their event streams took all of the browser's connections.

**Cause.** Each window had a stream.

**Fix.** The windows share one, through a Web Lock and a broadcast channel. HTTP/2 was rejected, since it does not help a console without TLS.

**Test.** `TestSevenWindowsOfThePageStayCurrent`.

**Cost.** Behind a proxy without TLS there are no locks, so the page polls once a second.
