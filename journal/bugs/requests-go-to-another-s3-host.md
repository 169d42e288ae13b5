# Requests went to another of AWS's hosts than the one named

**Fixed.** Dual-stack hosts are used only if the endpoint is one. A region that differs from the endpoint's is refused at the start, and nothing is sent to `us-east-1` in place of a region that minio-go doesn't know.

**How it showed.** A review of the design found it in minio-go's source.

**Cause.** For most of AWS's endpoints, minio-go picks a host by the region.

**Cost.** A node whose `AWS_REGION` differs from its endpoint's doesn't start. The endpoint without a region still leads to the host of the region given. No hosted S3 has been tried.

**Tests.** `TestRequestsGoOnlyToTheNamedEndpoint`.
