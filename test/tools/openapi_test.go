//go:build tools

package tools

import (
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/server/calls"
)

// This holds requests and answers to the file's schemas, and allows no field that they lack.
const openAPICaller = `
import json, sys, urllib.request, jsonschema, openapi_spec_validator
spec = json.load(open("api/openapi.json"))
openapi_spec_validator.validate(spec)
print([f"{verb.upper()} {path}" for path in spec["paths"] for verb in spec["paths"][path]])
for schema in spec["components"]["schemas"].values():
    schema["additionalProperties"] = False

def check(value, part):
    jsonschema.validate(value, part["content"]["application/json"]["schema"] | {"components": spec["components"]})

def call(url, body=None, want="200"):
    operation = spec["paths"][url.split("?")[0]]["post" if body else "get"]
    if body:
        check(body, operation["requestBody"])
    try:
        answer = urllib.request.urlopen("http://" + sys.argv[1] + url, body and json.dumps(body).encode())
    except urllib.error.HTTPError as error:
        answer = error
    check(json.load(answer), operation["responses"][want])

call("/v1/append", {"stream": "s", "text": ["paid"], "headers": {"type": "a"}})
call("/v1/read?stream=s")
call("/v1/register", {"registration": {"service": "a", "instance": "i", "meta": {"zone": "x"}}})
call("/v1/discover?service=a&meta[zone]=x")
call("/v1/put", {"key": "k", "value": "aGk=", "revision": "0"})
call("/v1/put", {"key": "k", "text": "late", "revision": "0"}, "default")
call("/v1/status?shards=true")
`

func TestOpenAPIFileDescribesWhatANodeServes(t *testing.T) {
	t.Parallel()
	routes := run(t, "python3", "-c", openAPICaller, startCluster(t).addr)
	for _, call := range calls.All {
		if call.Route != "" && !strings.Contains(routes, "'"+call.Route+"'") {
			t.Errorf("api/openapi.json lacks %s: run make generate", call.Route)
		}
	}
}
