package web

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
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
	return failure{Code: code.Code(s.Code()).String(), Message: s.Message(), httpStatus: runtime.HTTPStatusFromCode(s.Code())}
}

func badRequest(message string) failure {
	return failureOf(status.Error(codes.InvalidArgument, message))
}

func (f failure) write(w http.ResponseWriter) {
	if f.httpStatus == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, f.httpStatus, f)
}

func writeJSON(w http.ResponseWriter, httpStatus int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(httpStatus)
	_ = json.NewEncoder(w).Encode(body) // It fails only if the caller has gone.
}

func onCallError(ctx context.Context, _ *runtime.ServeMux, marshaler runtime.Marshaler, w http.ResponseWriter, _ *http.Request, err error) {
	f := failureOf(err)
	f.Message = explainBase64(f.Message)
	for _, detail := range status.Convert(err).Details() {
		if conflict, ok := detail.(*api.Conflict); ok {
			f.Conflict, _ = marshaler.Marshal(conflict) // Without it, the message still has the revision.
		}
	}
	md, _ := runtime.ServerMetadataFromContext(ctx)
	if resume := md.TrailerMD.Get(api.ResumeTrailer); len(resume) > 0 {
		f.Resume = resume[0]
	}
	f.write(w)
}

// onNoRoute avoids the code NOT_FOUND, which tells a holder that its lease is gone.
func onNoRoute(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, httpStatus int) {
	f := failureOf(status.Errorf(codes.Unimplemented, "there is no route %s %s: reads are GET, and writes are POST", r.Method, r.URL.Path))
	f.httpStatus = httpStatus
	f.write(w)
}
