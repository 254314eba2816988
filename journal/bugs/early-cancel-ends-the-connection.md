# A call that was cancelled at once ended the other calls of its connection

**Found by** an independent, model-run check of the gRPC front.

**How it showed.** After some hundreds of early cancels by a grpcio client, its open stream ended.

**Cause.** gRPC resets a stream whose headers it never sent. HTTP/2 makes that an error of the connection, and libnghttp2 has no option against it.

**Fix.** Such a reset is taken out before libnghttp2 reads it (`net/frame_filter.cc`).

**Tests.** `OddCaller.MayCancelACallThatItNeverOpened`, `OddCaller.OnlyTheResetsOfUnopenedCalls*`.
