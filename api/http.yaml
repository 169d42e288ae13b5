# The HTTP routes of tideline.proto, kept apart so that it needs no imports.
# Names may hold slashes, so they go in the query or the body and never in the path.
# Watch is GET /v1/watch, as server-sent events: see internal/server/web.
type: google.api.Service
config_version: 3

http:
  rules:
    - {selector: tideline.v1.Tideline.Append, post: /v1/append, body: "*"}
    - {selector: tideline.v1.Tideline.Read, get: /v1/read}
    - {selector: tideline.v1.Tideline.ReadLast, get: /v1/read-last}
    - {selector: tideline.v1.Tideline.Register, post: /v1/register, body: "*"}
    - {selector: tideline.v1.Tideline.Renew, post: /v1/renew, body: "*"}
    - {selector: tideline.v1.Tideline.RenewMany, post: /v1/renew-many, body: "*"}
    - {selector: tideline.v1.Tideline.Update, post: /v1/update, body: "*"}
    - {selector: tideline.v1.Tideline.Deregister, post: /v1/deregister, body: "*"}
    - {selector: tideline.v1.Tideline.Discover, get: /v1/discover}
    - {selector: tideline.v1.Tideline.SaveCursor, post: /v1/save-cursor, body: "*"}
    - {selector: tideline.v1.Tideline.LoadCursor, get: /v1/load-cursor}
    - {selector: tideline.v1.Tideline.RaiseFence, post: /v1/raise-fence, body: "*"}
    - {selector: tideline.v1.Tideline.RemoveFence, post: /v1/remove-fence, body: "*"}
    - {selector: tideline.v1.Tideline.ListFences, get: /v1/fences}
    - {selector: tideline.v1.Tideline.Mark, get: /v1/mark}
    - {selector: tideline.v1.Tideline.Status, get: /v1/status}
