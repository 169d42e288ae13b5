package web

import (
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/calls"
)

// A failure is the body of every error. Its code is the gRPC one, by name, since
// that is what tells a refused write from one whose outcome is unknown.
type failure struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	// Resume is the next cursor that can be read, after a gap.
	Resume string `json:"resume,omitempty"`
	// Conflict is the api.Conflict of a refused write.
	Conflict json.RawMessage `json:"conflict,omitempty"`

	httpStatus int
}

func failureOf(err error) failure {
	s := status.Convert(err)
	f := failure{Code: code.Code(s.Code()).String(), Message: s.Message(), Resume: calls.ResumeOf(err), httpStatus: runtime.HTTPStatusFromCode(s.Code())}
	for _, detail := range s.Details() {
		if conflict, ok := detail.(*api.Conflict); ok {
			f.Conflict, _ = toJSON.Marshal(conflict) // Without it, the message still has the revision.
		}
	}
	return f
}

// invalid gives err the code INVALID_ARGUMENT, unless it has a code.
func invalid(err error) error {
	if _, hasCode := status.FromError(err); hasCode {
		return err
	}
	return status.Error(codes.InvalidArgument, err.Error())
}

func (f failure) write(w http.ResponseWriter) {
	if f.httpStatus == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, f.httpStatus, f)
}

func writeJSON(w http.ResponseWriter, httpStatus int, body any) {
	w.Header().Set("Content-Type", "application/json")
	data, _ := json.Marshal(body) // Every body is a plain struct or list.
	w.Header().Set("Content-Length", strconv.Itoa(len(data)+1))
	w.WriteHeader(httpStatus)
	_, _ = w.Write(append(data, '\n')) // It fails only if the caller has gone.
}
