# M47: some malformed requests still got no error object

- **Found by** an independent tester (a model) of the fix of C19.
- **Symptom.** A bad chunk length got 503, which says to try again. `GET *`, `CONNECT` and the HTTP/2 preface got an empty or plain-text body.
- **Cause.** Any error of a body's reader counted as temporary, and `http.ServeMux` itself answers a target that is no path.
- **Fix.** Both are `invalid_request`.
- **Test.** Three more cases of `TestRefusalsOfTheHTTPServerAreErrorObjects`.
