# JSON's lists lost nulls and rows

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** `[5, null, null, 4, 1, 1]` and `[[5], [4, 1, 1]]` both reached a model as `[5, 4]` and `[1, 1]`, which reversed a ranking. An id written `9007199254740993.0` was rounded.

**Cause.** The converter of protobuf 3.21 is lenient, and has no strict mode.

**Fix.** A streaming parser first checks the text against the message's descriptor. It also rejects a field that is given twice, one value for a list, and a list for a map.

**Cost.** A second pass over each JSON request.

**Tests.** `HttpFrontTest.JsonThatProtobufsRulesForbid*`.
