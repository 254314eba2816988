# Faults of gRPC's transport had the wrong status codes

**Found by** an independent, model-run check against gRPC's documents.

**How it showed.** A host whose `--ranker` was some other web server waited for ever, since every HTTP status counted as `UNAVAILABLE`.

**Fix.** Each code was compared with `statuscodes.md`, `http-grpc-status-mapping.md` and `PROTOCOL-HTTP2.md` in gRPC's repository.

| fault | was | is |
| --- | --- | --- |
| no request or two, where one is due | `INVALID_ARGUMENT` | `UNIMPLEMENTED` |
| no response or two, where one is due | `INTERNAL`, or the last one | `UNIMPLEMENTED` |
| a response without `grpc-status` | `UNAVAILABLE` | by its HTTP status; 1xx is skipped |
| a health or reflection request, or a `grpc-timeout`, that does not parse | `INVALID_ARGUMENT` | `INTERNAL` |
| a response in an unknown compression | `UNIMPLEMENTED` | `INTERNAL` |

**Two differences stay.** A `RankRequest` that does not parse is `INVALID_ARGUMENT`, as the API promises for every malformed request. And a call that a ranker
resets stays `UNAVAILABLE` inside the host, where gRPC would say `INTERNAL` or `CANCELLED`: the host counts such a call as lost, which is what keeps
one request from crashing many rankers. No caller sees that code.

**Tests.** `StatusCodes.*`.
