# B31: the handlers of an old and a new name overlapped

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** The stopping bridge finished "open" after the new name had run "close".

**Cause.** The lock covered one name.

**Fix.** A stopping bridge locks the subjects of its attempts. Another bridge gives an order of such a subject back, and waits.

**Test.** `TestNewNameWaitsForHandlerOfStoppingProcess`.

**Cost.** Any other handler bridge that gets such an order waits, with its other subjects, until the old attempt ends. It needs Linux.
