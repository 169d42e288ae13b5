# Prometheus got a 401 with the manual's settings

**How it showed.** An independent test of the clients and connectors found it. Prometheus 2.42 scraped a node, but discovered no service.

**Cause.** For discovery, that version doesn't take `Bearer` as the default `type`. The manual named only `credentials_file`, and no test used it.

**Fix.** docs/security.md has a whole configuration, with the type.

**Test.** `TestTheManualsRecipeForPrometheusWithTokens` runs the manual's own text, and failed without the type.
