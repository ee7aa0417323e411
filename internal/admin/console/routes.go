package console

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/httpjson"
)

// contentPolicy allows no inline script, so users' text could not run even if it became markup.
const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self' data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

const eventStreamType = "text/event-stream"

// Role is what a caller may do. Each includes the ones before it.
type Role string

// The values of Role.
const (
	// roleAnonymous is only for the login.
	roleAnonymous     Role = "anonymous"
	RoleViewer        Role = "viewer"
	RoleOperator      Role = "operator"
	RoleAdministrator Role = "administrator"
)

func (r Role) includes(other Role) bool {
	return r == other || r == RoleAdministrator || r == RoleOperator && other == RoleViewer
}

// Route is an endpoint, with its part of the OpenAPI description.
type Route struct {
	// Pattern is that of http.ServeMux, with a method.
	Pattern, Summary string
	Role             Role
	// Query describes each parameter. Others are refused.
	Query map[string]string
	// Request and Response are values of the bodies' types, or nil. HandleJSON sets them.
	Request, Response any
	// MediaType is that of the response, by default application/json.
	MediaType string
	// MaxBodySize is in bytes, by default maxSmallBodySize.
	MaxBodySize int64
}

func (s *Server) addRoutes() {
	HandleJSON(s, Route{Pattern: "POST /v1/challenges", Role: roleAnonymous, Summary: "Get the nonce for an administrator's login"}, s.createChallenge)
	HandleJSON(s, Route{Pattern: "POST /v1/sessions", Role: roleAnonymous, Summary: "Log in as an administrator"}, s.createSession)
	HandleJSON(s, Route{Pattern: "GET /v1/console", Role: RoleViewer, Summary: "Describe the network, the caller and the console's problems"}, s.getInformation)
	HandleJSON(s, Route{Pattern: "GET /v1/openapi.json", Role: RoleViewer, Summary: "Describe this API"}, s.describeAPI)
	HandleJSON(s, Route{
		Pattern: "POST /v1/drafts", Role: RoleOperator, MaxBodySize: maxRecordBodySize,
		Summary: "Draft an order, a sheet or a cancellation, without storing it",
	}, s.createDraft)
	HandleJSON(s, Route{
		Pattern: "POST /v1/known-orders", Role: RoleViewer, MaxBodySize: maxScopeBodySize,
		Summary: "Get the signed orders that drafts must outrank",
	}, s.getKnownOrders)
	HandleJSON(s, Route{
		Pattern: "POST /v1/proposals", Role: RoleOperator, MaxBodySize: maxRecordBodySize,
		Summary: "Propose a record, or add its signatures to its proposal; a repetition is harmless",
	}, s.submitProposal)
	HandleJSON(s, Route{
		Pattern: "GET /v1/proposals", Role: RoleViewer, Query: map[string]string{"state": "only the proposals in this state"},
		Summary: "List the open and publishing proposals, and the latest 200 others",
	}, s.listProposals)
	HandleJSON(s, Route{Pattern: "GET /v1/proposals/{id}", Role: RoleViewer, Summary: "Get a proposal with its record"}, s.getProposal)
	HandleJSON(s, Route{Pattern: "POST /v1/proposals/{id}/withdrawal", Role: RoleOperator, Summary: "Close an open proposal"}, s.withdrawProposal)
	HandleJSON(s, Route{Pattern: "POST /v1/proposals/{id}/rejection", Role: RoleAdministrator, Summary: "Refuse to sign"}, s.rejectProposal)
	s.Handle(Route{
		Pattern: "GET /v1/events", Role: RoleViewer, Response: Event{}, MediaType: eventStreamType,
		Summary: "Follow the events; the schema is that of each data line",
		Query: map[string]string{
			"after": "the cursor of the last event received, or now; by default the stream starts with the oldest event",
			"type":  "only the events whose type has this prefix (repeatable)",
		},
	}, s.serveEvents)
	s.mux.HandleFunc("GET /v1/", serveNotFound)
	s.mux.HandleFunc("POST /v1/", serveNotFound)
}

func serveNotFound(writer http.ResponseWriter, request *http.Request) {
	WriteError(writer, client.NewError(client.CodeNotFound, "%s %.100q is not a route; see /v1/openapi.json", request.Method, request.URL.Path))
}

func (s *Server) serveHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	s.mux.ServeHTTP(writer, request)
}

// HandlePage serves every other GET request without authentication, so handler must serve only static files.
func (s *Server) HandlePage(handler http.Handler) { s.mux.Handle("GET /", handler) }

type callerKey struct{}

// GetCaller returns the sender of a request to a Route.
func GetCaller(request *http.Request) Caller {
	caller, _ := request.Context().Value(callerKey{}).(Caller)
	return caller
}

// Handle adds route behind the authentication and the limits. The only credential is a header, which
// a browser never adds by itself, so neither a forged cross-site request nor DNS rebinding has any.
func (s *Server) Handle(route Route, handler http.HandlerFunc) {
	s.routes = append(s.routes, route)
	parameters := slices.Sorted(maps.Keys(route.Query))
	s.mux.HandleFunc(route.Pattern, func(writer http.ResponseWriter, request *http.Request) {
		caller, err := s.authorize(request, route.Role)
		limited := caller
		if route.MediaType == eventStreamType { // Streams stay open, so they have a limit of their own.
			limited.Name += " (event streams)"
		}
		if err = cmp.Or(err, httpjson.CheckQuery(request.URL.RawQuery, parameters)); err == nil {
			err = s.limiter.admitRequest(limited)
		}
		if err != nil {
			WriteError(writer, err)
			return
		}
		defer s.limiter.finishRequest(limited)
		request.Body = http.MaxBytesReader(writer, request.Body, cmp.Or(route.MaxBodySize, maxSmallBodySize))
		handler(writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, caller)))
	})
}

// authorize returns the sender of request, and an error unless that has role now.
func (s *Server) authorize(request *http.Request, role Role) (Caller, error) {
	if role == roleAnonymous && s.options.IsReadOnly {
		return Caller{}, client.NewError(CodeForbidden, "this page is read-only, and has no login; use 'quorumcast console'")
	} else if role == roleAnonymous {
		return Caller{getSourceName(request.RemoteAddr), roleAnonymous}, nil
	}
	caller, err := s.authenticate(request)
	if err == nil && !caller.Role.includes(role) {
		err = client.NewError(CodeForbidden, "%s has the role %s, and this request needs %s", caller.Name, caller.Role, role)
	}
	return caller, err
}

// HandleJSON is Server.Handle for a function of the decoded body. A Request of struct{} means that there is no body.
func HandleJSON[Request, Response any](s *Server, route Route, handle func(*http.Request, Request) (Response, error)) {
	if route.Request, route.Response = *new(Request), *new(Response); route.Request == any(struct{}{}) {
		route.Request = nil
	}
	s.Handle(route, func(writer http.ResponseWriter, request *http.Request) {
		var body Request
		if route.Request != nil {
			if err := decodeBody(request.Body, &body); err != nil {
				WriteError(writer, err)
				return
			}
			if _, err := s.authorize(request, route.Role); err != nil { // The credential may have been revoked while the body arrived.
				WriteError(writer, err)
				return
			}
		}
		ctx, cancel := context.WithTimeout(request.Context(), transferTimeout)
		defer cancel()
		if response, err := handle(request.WithContext(ctx), body); err != nil {
			WriteError(writer, err)
		} else if err := httpjson.Write(writer, http.StatusOK, response); err != nil {
			WriteError(writer, err)
		}
	})
}

func decodeBody(body io.Reader, target any) error {
	content, err := io.ReadAll(body)
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return client.NewError(client.CodeTooLarge, "the request's body exceeds %d bytes", tooLarge.Limit)
	} else if err != nil {
		return newInvalidError("request body: %.300v", err)
	} else if !utf8.Valid(content) { // The decoder would replace those bytes in a subject or a payload.
		return newInvalidError("request body: it is not UTF-8")
	}
	return httpjson.Decode(content, target)
}

func newInvalidError(format string, arguments ...any) error {
	return client.NewError(client.CodeInvalidRequest, format, arguments...)
}

var statusesByCode = map[client.Code]int{
	CodeUnauthorized: http.StatusUnauthorized, CodeForbidden: http.StatusForbidden, CodeConflict: http.StatusConflict,
	client.CodeNotFound: http.StatusNotFound, client.CodeTooLarge: http.StatusRequestEntityTooLarge, client.CodeCursorMismatch: http.StatusGone,
	client.CodeRateLimited: http.StatusTooManyRequests, client.CodeUnavailable: http.StatusServiceUnavailable,
}

// WriteError answers with the code of the client.Error in err, or with client.CodeUnavailable.
func WriteError(writer http.ResponseWriter, err error) {
	answer := client.Error{Code: client.CodeUnavailable, Message: strings.TrimSpace(err.Error())}
	if coded, hasCode := errors.AsType[*client.Error](err); hasCode {
		answer.Code = coded.Code
	}
	if answer.Code == CodeUnauthorized {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	_ = httpjson.Write(writer, cmp.Or(statusesByCode[answer.Code], http.StatusBadRequest), &answer) // Two strings always encode.
}
